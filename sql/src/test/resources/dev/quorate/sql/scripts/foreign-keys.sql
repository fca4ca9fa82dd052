CREATE TABLE parent (id bigint PRIMARY KEY, code varchar(10) UNIQUE)
CREATE TABLE plain (id int PRIMARY KEY, parent_id int REFERENCES parent)
CREATE TABLE cascading (id int PRIMARY KEY, code text REFERENCES parent (code) ON DELETE CASCADE ON UPDATE CASCADE)
CREATE INDEX ON cascading (code)
CREATE TABLE grandchild (cascading_id int DEFAULT 30 REFERENCES cascading ON DELETE SET NULL ON UPDATE SET DEFAULT)
CREATE TABLE restricting (parent_id int PRIMARY KEY REFERENCES parent ON DELETE RESTRICT)
INSERT INTO parent VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')
  INSERT 0 4
INSERT INTO plain VALUES (1, 1), (2, NULL)
  INSERT 0 2
INSERT INTO plain VALUES (3, 9)
  ERROR 23503
UPDATE plain SET parent_id = 9
  ERROR 23503
INSERT INTO cascading VALUES (10, 'b'), (20, 'b'), (30, 'c'), (40, 'c')
  INSERT 0 4
INSERT INTO grandchild VALUES (10), (40)
  INSERT 0 2
INSERT INTO restricting VALUES (4)
  INSERT 0 1
DELETE FROM parent WHERE id = 1
  ERROR 23503
UPDATE parent SET id = 7 WHERE id = 1
  ERROR 23503
UPDATE parent SET id = 1, code = 'aa' WHERE id = 1
  UPDATE 1
DELETE FROM parent WHERE id = 4
  ERROR 23503
UPDATE parent SET code = 'bb', id = 22 WHERE id = 2
  UPDATE 1
SELECT * FROM cascading ORDER BY id
  10|bb
  20|bb
  30|c
  40|c
DELETE FROM parent WHERE code = 'bb'
  DELETE 1
UPDATE cascading SET id = 41 WHERE id = 40
  UPDATE 1
UPDATE cascading SET id = 31 WHERE id = 30
  ERROR 23503
SELECT * FROM cascading ORDER BY id
  30|c
  41|c
SELECT * FROM grandchild ORDER BY 1
  30
  NULL
WITH added AS (INSERT INTO parent VALUES (5, 'e')) INSERT INTO plain VALUES (5, 5)
  INSERT 0 1
WITH removed AS (DELETE FROM plain WHERE id = 5) DELETE FROM parent WHERE id = 5
  DELETE 1
-- A self-reference is checked at the end of the statement
CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO node VALUES (3, 2), (2, 1), (1, NULL), (4, 4)
  INSERT 0 4
UPDATE node SET id = id + 10
  UPDATE 4
SELECT * FROM node ORDER BY id
  11|NULL
  12|11
  13|12
  14|14
DELETE FROM node WHERE id IN (11, 14)
  DELETE 2
SELECT count(*) FROM node
  0
-- Composite keys
CREATE TABLE pair (a int, b text, PRIMARY KEY (a, b))
CREATE TABLE simple_match (x text, y int, FOREIGN KEY (x, y) REFERENCES pair (b, a) ON UPDATE CASCADE)
CREATE TABLE full_match (y int, x text, FOREIGN KEY (y, x) REFERENCES pair MATCH FULL)
CREATE INDEX ON simple_match (x, y)
INSERT INTO pair VALUES (1, 'one')
  INSERT 0 1
INSERT INTO simple_match VALUES ('one', 1), (NULL, 5)
  INSERT 0 2
INSERT INTO full_match VALUES (NULL, NULL)
  INSERT 0 1
INSERT INTO full_match VALUES (1, NULL)
  ERROR 23503
UPDATE pair SET a = 2
  UPDATE 1
SELECT * FROM simple_match ORDER BY y
  one|2
  NULL|5
-- Definitions
CREATE TABLE wrong (x int REFERENCES pair)
  ERROR 42830
CREATE TABLE wrong (x int REFERENCES pair (a))
  ERROR 42830
CREATE TABLE wrong (x text REFERENCES parent)
  ERROR 42804
CREATE TABLE wrong (x int REFERENCES grandchild)
  ERROR 42704
CREATE TABLE late (parent_id int)
INSERT INTO late VALUES (1), (99)
  INSERT 0 2
ALTER TABLE late ADD FOREIGN KEY (parent_id) REFERENCES parent
  ERROR 23503
ALTER TABLE late ADD FOREIGN KEY (parent_id) REFERENCES parent NOT VALID
INSERT INTO late VALUES (98)
  ERROR 23503
ALTER TABLE late VALIDATE CONSTRAINT late_parent_id_fkey
  ERROR 23503
DELETE FROM late WHERE parent_id = 99
  DELETE 1
ALTER TABLE late VALIDATE CONSTRAINT late_parent_id_fkey
-- Deferral
CREATE TABLE deferred (parent_id int CONSTRAINT later REFERENCES parent DEFERRABLE INITIALLY DEFERRED)
INSERT INTO deferred VALUES (50)
  ERROR 23503
BEGIN
INSERT INTO deferred VALUES (50)
  INSERT 0 1
INSERT INTO parent VALUES (50)
  INSERT 0 1
COMMIT
BEGIN
DELETE FROM parent WHERE id = 50
  DELETE 1
COMMIT
  ERROR 23503
BEGIN
SAVEPOINT before_insert
INSERT INTO deferred VALUES (51)
  INSERT 0 1
ROLLBACK TO before_insert
COMMIT
BEGIN
INSERT INTO deferred VALUES (52)
  INSERT 0 1
SET CONSTRAINTS later IMMEDIATE
  ERROR 23503
ROLLBACK
SELECT * FROM deferred
  50
-- Dependencies
TRUNCATE parent
  ERROR 0A000
DROP TABLE parent
  ERROR 2BP01
ALTER TABLE parent DROP CONSTRAINT parent_code_key
  ERROR 2BP01
ALTER TABLE parent DROP COLUMN code CASCADE
INSERT INTO cascading VALUES (50, 'none')
  INSERT 0 1
TRUNCATE parent CASCADE
SELECT (SELECT count(*) FROM plain), (SELECT count(*) FROM cascading)
  0|3
DROP TABLE pair, simple_match, full_match
DROP TABLE parent CASCADE
INSERT INTO plain VALUES (1, 1000)
  INSERT 0 1
-- session_replication_role disables the checks and actions of writes, but not validation.
CREATE TABLE fixture (id int PRIMARY KEY, parent_id int REFERENCES fixture ON DELETE CASCADE)
SET session_replication_role = 'replica'
INSERT INTO fixture VALUES (1, 9), (2, 1)
  INSERT 0 2
INSERT INTO fixture VALUES (1, NULL)
  ERROR 23505
DELETE FROM fixture WHERE id = 1
  DELETE 1
SELECT * FROM fixture
  2|1
ALTER TABLE fixture ADD FOREIGN KEY (parent_id) REFERENCES fixture
  ERROR 23503
SET session_replication_role = 'origin'
INSERT INTO fixture VALUES (3, 9)
  ERROR 23503
