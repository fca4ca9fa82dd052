-- The actions and checks of all foreign keys run in the order of the writes.
CREATE TABLE stop (id int PRIMARY KEY)
CREATE TABLE parcel (id int PRIMARY KEY, stop_id int REFERENCES stop ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO stop VALUES (2), (3), (4)
  INSERT 0 3
INSERT INTO parcel SELECT 100 + id, id FROM stop
  INSERT 0 3
MERGE INTO stop USING (VALUES (2, 1), (3, NULL), (4, 3)) change (old_id, new_id) ON id = old_id WHEN MATCHED AND new_id IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET id = new_id
  MERGE 3
SELECT * FROM parcel ORDER BY id
  102|1
  104|3
-- A second constraint on the same column finds no child left to move.
CREATE TABLE dock (id int PRIMARY KEY)
CREATE TABLE crate (id int PRIMARY KEY, dock_id int REFERENCES dock ON UPDATE CASCADE)
ALTER TABLE crate ADD FOREIGN KEY (dock_id) REFERENCES dock ON UPDATE CASCADE
INSERT INTO dock VALUES (1), (2), (3)
  INSERT 0 3
INSERT INTO crate VALUES (101, 1), (102, 2), (103, 3)
  INSERT 0 3
UPDATE dock SET id = id - 1
  UPDATE 3
SELECT * FROM crate ORDER BY id
  101|0
  102|1
  103|2
-- The restriction of the first row precedes the cascade of the second.
CREATE TABLE depot (id int PRIMARY KEY)
CREATE TABLE transfer (origin int REFERENCES depot ON DELETE CASCADE, destination int REFERENCES depot ON DELETE RESTRICT)
INSERT INTO depot VALUES (1), (2)
  INSERT 0 2
INSERT INTO transfer VALUES (2, 1)
  INSERT 0 1
DELETE FROM depot
  ERROR 23503
UPDATE transfer SET origin = 1, destination = 2
  UPDATE 1
DELETE FROM depot
  DELETE 2
-- Children without an index are updated in the order of their parents.
CREATE TABLE gate (id int PRIMARY KEY)
CREATE TABLE visit (id int PRIMARY KEY, route int, gate_id int REFERENCES gate ON UPDATE CASCADE, UNIQUE (route, gate_id))
INSERT INTO gate VALUES (1), (2)
  INSERT 0 2
INSERT INTO visit VALUES (1, 7, 2), (2, 7, 1)
  INSERT 0 2
UPDATE gate SET id = id - 1
  UPDATE 2
SELECT * FROM visit ORDER BY id
  1|7|1
  2|7|0
-- In autocommit mode, a deferred check follows every cascade.
CREATE TABLE fleet (id int PRIMARY KEY)
CREATE TABLE truck (id int PRIMARY KEY, fleet_id int REFERENCES fleet ON DELETE CASCADE)
CREATE TABLE tire (fleet_id int REFERENCES fleet INITIALLY DEFERRED, truck_id int REFERENCES truck ON DELETE CASCADE)
INSERT INTO fleet VALUES (1)
  INSERT 0 1
INSERT INTO truck VALUES (1, 1)
  INSERT 0 1
INSERT INTO tire VALUES (1, 1)
  INSERT 0 1
DELETE FROM fleet
  DELETE 1
-- The check of a NOT VALID key follows a row that an action moves.
CREATE TABLE zone (id int PRIMARY KEY)
CREATE TABLE bay (code int UNIQUE, next_code int PRIMARY KEY REFERENCES bay (code) ON UPDATE CASCADE, zone_id int)
ALTER TABLE bay ADD FOREIGN KEY (zone_id) REFERENCES zone NOT VALID
INSERT INTO bay VALUES (1, 1)
  INSERT 0 1
UPDATE bay SET code = 2, zone_id = 9
  ERROR 23503
-- An action evaluates the defaults and checks of a child as its owner.
CREATE ROLE tenant
CREATE SEQUENCE invoice_number START 5000
CREATE TABLE author (name text PRIMARY KEY)
INSERT INTO author VALUES ('tenant'), ('a'), ('b'), ('c'), ('d'), ('e')
  INSERT 0 6
CREATE TABLE note (name text DEFAULT current_user REFERENCES author ON DELETE SET DEFAULT)
CREATE TABLE draft (name text REFERENCES author ON DELETE SET NULL CHECK (CASE WHEN name IS NULL THEN setval('invoice_number', 1) = 1 END))
CREATE TABLE option (name text REFERENCES author ON DELETE SET NULL, setting text, value text, CHECK (CASE WHEN name IS NULL THEN set_config(setting, value, false) = value END))
ALTER TABLE note OWNER TO tenant
ALTER TABLE draft OWNER TO tenant
ALTER TABLE option OWNER TO tenant
INSERT INTO note VALUES ('a')
  INSERT 0 1
INSERT INTO draft VALUES ('b')
  INSERT 0 1
INSERT INTO option VALUES ('c', 'role', 'none'), ('d', 'session_replication_role', 'replica'), ('e', 'session_authorization', 'tenant')
  INSERT 0 3
DELETE FROM author WHERE name = 'a' RETURNING current_user = session_user
  t
  DELETE 1
SELECT * FROM note
  tenant
DELETE FROM author WHERE name = 'b'
  ERROR 42501
SELECT nextval('invoice_number')
  5000
DELETE FROM author WHERE name = 'c'
  ERROR 42501
DELETE FROM author WHERE name = 'd'
  ERROR 42501
DELETE FROM author WHERE name = 'e'
  ERROR 42501
-- A child needs its parent at its position in the queue, and not only when it is written.
WITH added AS (INSERT INTO parcel VALUES (200, 1) RETURNING stop_id) DELETE FROM stop WHERE id = (SELECT stop_id FROM added)
  ERROR 23503
CREATE TABLE link (id int PRIMARY KEY, next_id int REFERENCES link ON UPDATE CASCADE)
INSERT INTO link VALUES (1), (2)
  INSERT 0 2
UPDATE link SET id = id + 10, next_id = 2
  ERROR 23503
UPDATE link SET id = id + 10, next_id = 1
  UPDATE 2
SELECT * FROM link ORDER BY id
  11|11
  12|11
