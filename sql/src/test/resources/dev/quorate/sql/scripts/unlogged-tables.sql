-- An unlogged table keeps PostgreSQL's restrictions
CREATE UNLOGGED TABLE draft (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent int REFERENCES draft)
CREATE TABLE final (id int PRIMARY KEY)
SELECT relname, relpersistence FROM pg_class WHERE relname ~ '^(draft|final)' ORDER BY 1
  draft|u
  draft_id_seq|u
  draft_pkey|u
  final|p
  final_pkey|p
ALTER TABLE final ADD FOREIGN KEY (id) REFERENCES draft
  ERROR 42P16
CREATE PUBLICATION listed FOR TABLE draft
  ERROR 22023
CREATE PUBLICATION everything FOR ALL TABLES
SELECT tablename FROM pg_publication_tables ORDER BY 1
  final
ALTER TABLE draft ADD FOREIGN KEY (parent) REFERENCES final
ALTER TABLE final SET UNLOGGED
ALTER TABLE draft SET LOGGED
  ERROR 42P16
ALTER TABLE final SET LOGGED
ALTER TABLE draft SET LOGGED
ALTER TABLE final SET UNLOGGED
  ERROR 42P16
SELECT tablename FROM pg_publication_tables ORDER BY 1
  draft
  final
CREATE PUBLICATION listed FOR TABLE draft
ALTER TABLE draft SET UNLOGGED
  ERROR 55000
CREATE TEMPORARY TABLE scratch (id int)
ALTER TABLE scratch SET UNLOGGED
  ERROR 42P16
