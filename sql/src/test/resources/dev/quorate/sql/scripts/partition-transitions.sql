-- The transition tables of a partitioned table have every row that leaves it.
CREATE TABLE invoice (id int PRIMARY KEY)
CREATE TABLE item (id int, invoice_id int REFERENCES invoice ON DELETE CASCADE) PARTITION BY LIST (id)
CREATE TABLE item_1 (invoice_id int, id int)
ALTER TABLE item ATTACH PARTITION item_1 FOR VALUES IN (1, 2)
CREATE TABLE item_void PARTITION OF item DEFAULT
CREATE FUNCTION report_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE INFO '%', ARRAY(SELECT id FROM old_rows); RETURN NULL; END $$
CREATE FUNCTION discard_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
CREATE TRIGGER deleted AFTER DELETE ON item REFERENCING OLD TABLE old_rows EXECUTE FUNCTION report_rows()
CREATE TRIGGER updated AFTER UPDATE ON item REFERENCING OLD TABLE old_rows EXECUTE FUNCTION report_rows()
CREATE TRIGGER discards BEFORE INSERT ON item_void FOR EACH ROW EXECUTE FUNCTION discard_row()
INSERT INTO invoice VALUES (7)
  INSERT 0 1
INSERT INTO item VALUES (1, 7), (2, 7)
  INSERT 0 2
UPDATE item SET id = 9 WHERE id = 1
  INFO {1}
  UPDATE 0
DELETE FROM invoice
  INFO {2}
  DELETE 1
-- ATTACH adopts only a check that is valid and inheritable.
CREATE TABLE checked (id int CONSTRAINT positive CHECK (id > 0)) PARTITION BY LIST (id)
CREATE TABLE own_check (id int, CONSTRAINT positive CHECK (id > 0) NO INHERIT)
ALTER TABLE checked ATTACH PARTITION own_check DEFAULT
  ERROR 42P17
ALTER TABLE own_check DROP CONSTRAINT positive, ADD CONSTRAINT positive CHECK (id > 0) NOT VALID
ALTER TABLE checked ATTACH PARTITION own_check DEFAULT
  ERROR 42P17
