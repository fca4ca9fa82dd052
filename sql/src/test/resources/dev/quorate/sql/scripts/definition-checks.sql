-- Clauses without an effect here are still checked and reported.
CREATE TABLE item (id int NOT NULL, parent_id int, CONSTRAINT positive CHECK (id > 0) NO INHERIT)
ANALYZE item (id, parent_id)
ANALYZE item (missing)
  ERROR 42703
SELECT connoinherit FROM pg_constraint WHERE conname = 'positive'
  t
CREATE TABLE parted (LIKE item INCLUDING ALL) PARTITION BY LIST (id)
  ERROR 42P16
CREATE UNIQUE INDEX descending ON item (id DESC)
ALTER TABLE item ADD UNIQUE USING INDEX descending
  ERROR 42809
ALTER TABLE item ADD PRIMARY KEY (id), ADD CONSTRAINT parent FOREIGN KEY (parent_id) REFERENCES item (id)
ALTER TABLE item ALTER CONSTRAINT parent NOT VALID
  ERROR 0A000
CREATE TYPE pair AS (x int, y text)
CREATE TABLE paired (LIKE pair)
INSERT INTO paired VALUES (1, 'a')
  INSERT 0 1
UPDATE paired SET x = n FROM (VALUES (2)) AS source (n) RETURNING x, tableoid::regclass
  2|paired
  UPDATE 1
CREATE AGGREGATE merge_objects(jsonb) (SFUNC = jsonb_concat(jsonb, jsonb), STYPE = jsonb, INITCOND = '{}')
SELECT merge_objects(value) FROM (VALUES ('{"a": 1}'::jsonb), ('{"b": 2}')) AS source (value)
  {"a": 1, "b": 2}
CREATE GROUP script_group
CREATE USER script_member IN GROUP script_group
SELECT grolist::regrole[] FROM pg_group WHERE groname = 'script_group'
  {script_member}
SELECT interval '2147483647 months 0.1 years'
  ERROR 22015
SELECT interval '178956971 years'
  ERROR 22008
SELECT pg_column_size(1), pg_column_size(1::bigint), pg_column_size('abc'::text), pg_column_size(NULL::int)
  4|8|7|NULL
