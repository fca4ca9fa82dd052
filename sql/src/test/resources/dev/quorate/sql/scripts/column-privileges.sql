CREATE ROLE alice
GRANT CREATE ON SCHEMA public TO alice
CREATE TABLE driver (id int PRIMARY KEY, name text, pay int DEFAULT 5, licence int UNIQUE)
INSERT INTO driver VALUES (1, 'a', 100, 1), (2, 'b', 200, 2)
  INSERT 0 2
GRANT SELECT (id, name), UPDATE (name), INSERT (id, name), REFERENCES (id) ON driver TO alice
GRANT DELETE (id) ON driver TO alice
  ERROR 0LP01
GRANT SELECT (missing) ON driver TO alice
  ERROR 42703
GRANT USAGE (id) ON SCHEMA public TO alice
  ERROR 0LP01
SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'driver'::regclass AND attnum > 0 ORDER BY attnum
  id|{alice=arx/quorate}
  name|{alice=arw/quorate}
  pay|NULL
  licence|NULL
SELECT column_name, privilege_type FROM information_schema.column_privileges WHERE grantee = 'alice' ORDER BY 1, 2
  id|INSERT
  id|REFERENCES
  id|SELECT
  name|INSERT
  name|SELECT
  name|UPDATE
SET ROLE alice
SELECT has_table_privilege('driver', 'SELECT'), has_any_column_privilege('driver', 'SELECT'), has_column_privilege('driver', 'name', 'UPDATE'), has_column_privilege('driver', 'pay', 'SELECT')
  f|t|t|f
SELECT column_name FROM information_schema.columns WHERE table_name = 'driver' ORDER BY 1
  id
  name
-- Reads
SELECT id, name FROM driver ORDER BY id
  1|a
  2|b
SELECT count(*) FROM driver
  2
SELECT pay FROM driver
  ERROR 42501
SELECT * FROM driver
  ERROR 42501
SELECT driver FROM driver
  ERROR 42501
SELECT (d).pay FROM driver d
  ERROR 42501
SELECT to_json(d.*) FROM driver d
  ERROR 42501
SELECT c FROM driver d (a, b, c)
  ERROR 42501
SELECT tableoid FROM driver
  ERROR 42501
SELECT id FROM driver WHERE pay > 0
  ERROR 42501
SELECT id FROM driver ORDER BY pay
  ERROR 42501
SELECT count(*) FROM driver GROUP BY pay
  ERROR 42501
SELECT (SELECT pay) FROM driver
  ERROR 42501
SELECT 1 FROM driver, LATERAL (SELECT pay) l
  ERROR 42501
SELECT 1 FROM driver JOIN (VALUES (100)) v (pay) USING (pay)
  ERROR 42501
SELECT 1 FROM driver NATURAL JOIN (VALUES (100)) v (pay)
  ERROR 42501
SELECT j FROM (driver JOIN (VALUES (1)) v (n) ON true) j
  ERROR 42501
SELECT j.pay FROM (driver JOIN (VALUES (1)) v (n) ON true) j
  ERROR 42501
SELECT name FROM driver JOIN (VALUES (1)) v (id) USING (id) FOR UPDATE OF driver
  a
CREATE VIEW pays AS SELECT pay FROM driver
SELECT * FROM pays
  ERROR 42501
CREATE TABLE same_columns (LIKE driver)
  ERROR 42501
-- Writes
INSERT INTO driver (id, name) VALUES (3, 'c') RETURNING id
  3
  INSERT 0 1
INSERT INTO driver VALUES (4, 'd')
  INSERT 0 1
INSERT INTO driver VALUES (5, 'e', 1)
  ERROR 42501
INSERT INTO driver SELECT 5, 'e', 1
  ERROR 42501
INSERT INTO driver (id) VALUES (5) RETURNING pay
  ERROR 42501
UPDATE driver SET name = name || '!' WHERE id = 1
  UPDATE 1
UPDATE driver SET pay = 0
  ERROR 42501
UPDATE driver SET (name, pay) = ('', 0)
  ERROR 42501
UPDATE driver SET name = pay
  ERROR 42501
UPDATE driver SET name = '' RETURNING *
  ERROR 42501
DELETE FROM driver
  ERROR 42501
INSERT INTO driver VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET name = excluded.name
  INSERT 0 1
INSERT INTO driver VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET name = driver.pay
  ERROR 42501
INSERT INTO driver VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET name = excluded.pay
  ERROR 42501
INSERT INTO driver VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET pay = 0
  ERROR 42501
INSERT INTO driver VALUES (9, 'x') ON CONFLICT (licence) DO NOTHING
  ERROR 42501
INSERT INTO driver VALUES (9, 'x') ON CONFLICT ON CONSTRAINT driver_licence_key DO NOTHING
  ERROR 42501
MERGE INTO driver USING (VALUES (1), (6)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET name = 'm' WHEN NOT MATCHED THEN INSERT (id) VALUES (n)
  MERGE 2
MERGE INTO driver USING (VALUES (1)) v (n) ON id = n WHEN MATCHED AND pay > 0 THEN UPDATE SET name = 'm'
  ERROR 42501
MERGE INTO driver USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET pay = 0
  ERROR 42501
MERGE INTO driver USING (VALUES (7)) v (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, '', 0)
  ERROR 42501
CREATE TABLE shift (driver_id int REFERENCES driver)
CREATE TABLE permit (licence int REFERENCES driver (licence))
  ERROR 42501
RESET ROLE
-- Views, and changes of the grants
CREATE VIEW payroll AS SELECT id, pay FROM driver
GRANT SELECT (id) ON payroll TO alice
ALTER TABLE driver RENAME name TO title
SET ROLE alice
SELECT min(id) FROM payroll
  1
SELECT pay FROM payroll
  ERROR 42501
SELECT title FROM driver WHERE id = 1
  m
RESET ROLE
REVOKE UPDATE ON driver FROM alice
REVOKE SELECT (id) ON driver FROM alice
SELECT attname, attacl FROM pg_attribute WHERE attrelid = 'driver'::regclass AND attnum > 0 ORDER BY attnum
  id|{alice=ax/quorate}
  title|{alice=ar/quorate}
  pay|NULL
  licence|NULL
CREATE ROLE bob
GRANT ALL (title) ON driver TO bob
DROP ROLE bob
  ERROR 2BP01
ALTER TABLE driver DROP title
DROP ROLE bob
DROP OWNED BY alice
DROP ROLE alice
