-- A default or a check that writes the row being updated would leave its index entries stale.
CREATE TABLE parent (id int PRIMARY KEY)
INSERT INTO parent VALUES (0), (1)
  INSERT 0 2
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE SET DEFAULT, code int UNIQUE)
INSERT INTO child VALUES (1, 1, 1)
  INSERT 0 1
CREATE FUNCTION change_child() RETURNS int LANGUAGE sql AS 'UPDATE child SET code = code + 100 RETURNING 0'
ALTER TABLE child ALTER parent_id SET DEFAULT change_child()
DELETE FROM parent WHERE id = 1
  ERROR 27000
SELECT * FROM child WHERE code = 1
  1|1|1
CREATE TABLE entry (kind int, amount int, code int) PARTITION BY LIST (kind)
CREATE TABLE entry_1 PARTITION OF entry FOR VALUES IN (1)
CREATE TABLE entry_2 PARTITION OF entry FOR VALUES IN (2)
CREATE INDEX ON entry (code)
INSERT INTO entry VALUES (1, 0, 1)
  INSERT 0 1
CREATE FUNCTION change_entry(int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN IF $1 = 7 THEN UPDATE entry SET code = code + 100; END IF; RETURN true; END$$
ALTER TABLE entry ADD CHECK (change_entry(amount))
UPDATE entry SET kind = 1, amount = 7
  ERROR 27000
SELECT * FROM entry WHERE code = 1
  1|0|1
