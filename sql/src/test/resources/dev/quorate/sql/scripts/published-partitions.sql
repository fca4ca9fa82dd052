-- A partition without a replica identity refuses a statement that does not prune it
CREATE TABLE event (kind int NOT NULL, note text) PARTITION BY LIST (kind)
CREATE TABLE keyed PARTITION OF event (PRIMARY KEY (kind)) FOR VALUES IN (1)
CREATE TABLE keyless PARTITION OF event FOR VALUES IN (2)
CREATE VIEW first_kind AS SELECT * FROM event WHERE kind = 1
CREATE PUBLICATION events FOR TABLE event
INSERT INTO event VALUES (1, 'a')
  INSERT 0 1
UPDATE event SET note = 'b'
  ERROR 55000
DELETE FROM event WHERE note = 'a'
  ERROR 55000
UPDATE event SET note = 'c' WHERE kind = 1
  UPDATE 1
UPDATE first_kind SET note = 'd'
  UPDATE 1
DELETE FROM event WHERE false
  DELETE 0
INSERT INTO event VALUES (2, 'e')
  INSERT 0 1
DELETE FROM event WHERE kind = 2
  ERROR 55000
