-- Reads
CREATE ROLE alice
CREATE ROLE bob
CREATE ROLE staff
GRANT staff TO bob
GRANT CREATE ON SCHEMA public TO alice, bob
CREATE TABLE stock (id int PRIMARY KEY, tenant int NOT NULL, item text, amount int CHECK (amount >= 0))
INSERT INTO stock VALUES (1, 1, '10', 1), (2, 1, '20', 2), (3, 2, 'secret', 3), (4, 2, 'hidden', 4)
  INSERT 0 4
GRANT ALL ON stock TO alice, bob
ALTER TABLE stock ENABLE ROW LEVEL SECURITY
CREATE FUNCTION leak(text) RETURNS bool COST 0.0001 LANGUAGE plpgsql AS $$ BEGIN RAISE INFO 'saw %', $1; RETURN true; END $$
SET app.tenant = 1
SET ROLE alice
SELECT count(*) FROM stock
  0
INSERT INTO stock VALUES (9, 1, '', 0)
  ERROR 42501
CREATE POLICY own ON stock USING (true)
  ERROR 42501
RESET ROLE
CREATE POLICY own ON stock USING (tenant = current_setting('app.tenant')::int)
CREATE POLICY own ON stock USING (true)
  ERROR 42710
CREATE POLICY wrong ON stock FOR SELECT WITH CHECK (true)
  ERROR 42601
CREATE POLICY wrong ON stock FOR INSERT USING (true)
  ERROR 42601
CREATE POLICY wrong ON stock USING (sum(amount) > 0)
  ERROR 42803
CREATE POLICY wrong ON stock USING (amount)
  ERROR 42804
SET ROLE alice
SELECT id FROM stock WHERE leak(item) ORDER BY id
  INFO saw 10
  INFO saw 20
  1
  2
SELECT id FROM stock WHERE item::int > 10
  2
SELECT * FROM stock WHERE id = 3 AND item::int > 10
SELECT min(id), max(id), count(*) FROM stock
  1|2|2
SELECT n, s.item FROM generate_series(2, 3) n LEFT JOIN stock s ON s.id = n AND s.item::int > 0 ORDER BY n
  2|20
  3|NULL
SELECT n FROM generate_series(1, 4) n WHERE NOT EXISTS (SELECT FROM stock WHERE id = n) ORDER BY n
  3
  4
WITH all_rows AS MATERIALIZED (TABLE stock) SELECT max(item) FROM all_rows
  20
SELECT row_security_active('stock'), row_security_active('pg_class'::regclass)
  t|f
SET app.tenant = 2
SELECT min(id), max(id), count(*) FROM stock
  3|4|2
SET app.tenant = 1
SET row_security = off
SELECT min(id), max(id), count(*) FROM stock
  ERROR 42501
RESET row_security
-- Writes
INSERT INTO stock VALUES (5, 2, '', 0)
  ERROR 42501
INSERT INTO stock VALUES (5, 2, '', -1)
  ERROR 42501
INSERT INTO stock VALUES (5, 1, '50', 5) RETURNING id
  5
  INSERT 0 1
INSERT INTO stock VALUES (3, 1, '', 0)
  ERROR 23505
UPDATE stock SET amount = amount + 1 WHERE leak(item)
  INFO saw 10
  INFO saw 20
  INFO saw 50
  UPDATE 3
UPDATE stock SET amount = 7
  UPDATE 3
UPDATE stock SET tenant = 2 WHERE id = 1
  ERROR 42501
UPDATE stock SET amount = 0 WHERE id = 3 RETURNING item
  UPDATE 0
DELETE FROM stock WHERE id IN (3, 5) RETURNING id
  5
  DELETE 1
INSERT INTO stock VALUES (3, 1, '', 0) ON CONFLICT (id) DO NOTHING
  INSERT 0 0
INSERT INTO stock VALUES (3, 1, '', 0) ON CONFLICT (id) DO UPDATE SET tenant = 1 RETURNING item
  ERROR 42501
INSERT INTO stock VALUES (1, 1, '', 0) ON CONFLICT (id) DO UPDATE SET tenant = 2
  ERROR 42501
INSERT INTO stock VALUES (1, 1, '', 0) ON CONFLICT (id) DO UPDATE SET amount = 8 RETURNING item
  10
  INSERT 0 1
MERGE INTO stock USING (VALUES (1), (3)) v (n) ON id = n AND item::int > 0 WHEN MATCHED THEN UPDATE SET amount = 9
  MERGE 1
MERGE INTO stock USING (VALUES (3)) v (n) ON id = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (6, 2, '', 0)
  ERROR 42501
MERGE INTO stock USING (VALUES (1)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET tenant = 2
  ERROR 42501
WITH moved AS (UPDATE stock SET tenant = 2 RETURNING id) SELECT 1
  ERROR 42501
RESET ROLE
SELECT * FROM stock ORDER BY id
  1|1|10|9
  2|1|20|7
  3|2|secret|3
  4|2|hidden|4
-- Commands, roles and restrictive policies
CREATE POLICY audit ON stock FOR SELECT TO staff USING (true)
ALTER GROUP staff ADD USER alice
SET ROLE alice
SELECT count(*) FROM stock
  4
RESET ROLE
ALTER GROUP staff DROP USER alice
SET ROLE alice
SELECT count(*) FROM stock
  2
RESET ROLE
CREATE POLICY small ON stock AS RESTRICTIVE FOR INSERT WITH CHECK (amount < 100)
SET ROLE bob
SELECT count(*) FROM stock
  4
SELECT id FROM stock ORDER BY id FOR UPDATE
  1
  2
SELECT id FROM (SELECT * FROM stock) s ORDER BY id FOR KEY SHARE SKIP LOCKED
  1
  2
SELECT a.id FROM stock a JOIN stock b ON a.id = b.id + 2 ORDER BY 1 FOR UPDATE OF b
  3
  4
DELETE FROM stock WHERE id = 3
  DELETE 0
MERGE INTO stock USING (VALUES (3)) v (n) ON id = n WHEN MATCHED THEN DELETE
  ERROR 42501
MERGE INTO stock USING (VALUES (3)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET tenant = 1
  ERROR 42501
INSERT INTO stock VALUES (7, 1, '', 100)
  ERROR 42501
RESET ROLE
CREATE TABLE inbox (tenant int, body text)
GRANT ALL ON inbox TO alice
ALTER TABLE inbox ENABLE ROW LEVEL SECURITY
CREATE POLICY post ON inbox FOR INSERT WITH CHECK (true)
CREATE POLICY edit ON inbox FOR UPDATE USING (true)
CREATE POLICY peek ON inbox FOR SELECT USING (tenant = 1)
SET ROLE alice
INSERT INTO inbox VALUES (2, 'a')
  INSERT 0 1
INSERT INTO inbox VALUES (2, 'b') RETURNING 1
  1
  INSERT 0 1
INSERT INTO inbox VALUES (2, 'c') RETURNING body
  ERROR 42501
INSERT INTO inbox SELECT 2, count(*) FROM inbox
  INSERT 0 1
UPDATE inbox SET body = (SELECT count(*) FROM inbox)
  UPDATE 3
UPDATE inbox SET body = body
  UPDATE 0
UPDATE inbox SET body = 'x' RETURNING inbox
  UPDATE 0
UPDATE inbox SET body = 'x' RETURNING tableoid
  UPDATE 0
DELETE FROM inbox
  DELETE 0
RESET ROLE
-- Owners, views and functions
ALTER TABLE inbox OWNER TO bob
SET ROLE bob
SELECT count(*) FROM inbox
  3
ALTER TABLE inbox FORCE ROW LEVEL SECURITY
SELECT count(*) FROM inbox
  0
CREATE VIEW as_bob AS SELECT * FROM stock
CREATE VIEW as_caller WITH (security_invoker) AS SELECT * FROM stock
CREATE VIEW nested AS SELECT * FROM as_caller
GRANT ALL ON as_bob, as_caller, nested TO alice
CREATE FUNCTION count_as_bob() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM stock'
CREATE FUNCTION count_as_caller(tenant int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM stock); END $$
SELECT count_as_caller(2)
  4
SET ROLE alice
SELECT (SELECT count(*) FROM as_bob), (SELECT count(*) FROM as_caller), (SELECT count(*) FROM nested), count_as_bob(), count_as_caller(2)
  4|2|2|4|2
UPDATE as_bob SET amount = 1
  UPDATE 2
INSERT INTO as_caller VALUES (8, 2, '', 0)
  ERROR 42501
CREATE MATERIALIZED VIEW copied AS SELECT id FROM stock
  SELECT 2
CREATE TABLE saved AS SELECT id FROM stock
  SELECT 2
RESET ROLE
REFRESH MATERIALIZED VIEW copied
SELECT count(*) FROM copied
  2
ALTER ROLE alice BYPASSRLS
SET ROLE alice
SELECT count(*) FROM stock
  4
RESET ROLE
ALTER ROLE alice NOBYPASSRLS
-- Triggers, generated columns and foreign keys
CREATE TABLE lot (id int, stock_id int REFERENCES stock ON DELETE CASCADE, doubled int GENERATED ALWAYS AS (id * 2) STORED)
INSERT INTO lot VALUES (100, 2)
  INSERT 0 1
GRANT ALL ON lot TO alice
ALTER TABLE lot ENABLE ROW LEVEL SECURITY
CREATE POLICY low ON lot USING (doubled < 10)
CREATE FUNCTION raise_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id = NEW.id + 2; RETURN NEW; END $$
CREATE TRIGGER raise_id BEFORE INSERT OR UPDATE ON lot FOR EACH ROW EXECUTE FUNCTION raise_id()
SET ROLE alice
INSERT INTO lot VALUES (1, 3)
  INSERT 0 1
INSERT INTO lot VALUES (3, 3)
  ERROR 42501
UPDATE lot SET stock_id = 4
  ERROR 42501
DELETE FROM stock WHERE id = 2
  DELETE 1
RESET ROLE
SELECT * FROM lot
  3|3|6
-- Partitions
CREATE TABLE trip (tenant int, day int, note text) PARTITION BY LIST (day)
CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN (1)
CREATE TABLE trip_2 (note text, day int, tenant int)
ALTER TABLE trip ATTACH PARTITION trip_2 FOR VALUES IN (2)
INSERT INTO trip VALUES (1, 1, 'a'), (2, 1, 'b'), (1, 2, 'c'), (2, 2, 'd')
  INSERT 0 4
GRANT ALL ON trip, trip_1 TO alice
ALTER TABLE trip ENABLE ROW LEVEL SECURITY
CREATE POLICY own ON trip USING (tenant = 1) WITH CHECK (tenant = 1 AND (note <> 'x' OR tableoid = 'trip_1'::regclass))
SET ROLE alice
SELECT note FROM trip WHERE leak(note) AND day = 2
  INFO saw c
  c
SELECT count(*) FROM trip_1
  2
INSERT INTO trip VALUES (2, 2, 'e')
  ERROR 42501
INSERT INTO trip VALUES (1, 2, 'x')
  ERROR 42501
INSERT INTO trip VALUES (1, 1, 'x')
  INSERT 0 1
UPDATE trip SET day = 2, tenant = 2 WHERE note = 'a'
  ERROR 42501
UPDATE trip SET tenant = 2 WHERE note = 'c'
  ERROR 42501
UPDATE trip SET day = 2 WHERE note = 'a'
  UPDATE 1
UPDATE trip SET note = note || '!'
  UPDATE 3
RESET ROLE
-- Subqueries and dependencies
CREATE TABLE member (name text, site int)
INSERT INTO member VALUES ('alice', 2)
  INSERT 0 1
ALTER POLICY own ON stock USING (EXISTS (SELECT FROM member WHERE site = tenant AND name = current_user))
SET ROLE alice
SELECT id FROM stock ORDER BY id
  ERROR 42501
RESET ROLE
GRANT SELECT ON member TO alice
ALTER TABLE stock RENAME tenant TO site
ALTER TABLE member ADD tenant int
ALTER TABLE member RENAME TO roster
SET ROLE alice
SELECT id FROM stock WHERE leak(item) ORDER BY id
  INFO saw secret
  INFO saw hidden
  3
  4
UPDATE stock SET amount = amount + 1
  UPDATE 2
INSERT INTO stock VALUES (10, 2, '', 0), (11, 1, '', 0)
  ERROR 42501
MERGE INTO stock USING (VALUES (3), (12)) v (n) ON id = n WHEN MATCHED THEN UPDATE SET amount = 0 WHEN NOT MATCHED THEN INSERT VALUES (n, 2, '', 0)
  MERGE 2
RESET ROLE
ALTER TABLE roster ENABLE ROW LEVEL SECURITY
CREATE POLICY loop ON roster USING (site IN (SELECT site FROM stock))
SET ROLE alice
SELECT id FROM stock
  ERROR 42P17
RESET ROLE
DROP POLICY loop ON roster
DROP POLICY loop ON roster
  ERROR 42704
DROP POLICY IF EXISTS loop ON roster
ALTER TABLE stock ALTER site TYPE bigint
  ERROR 0A000
ALTER TABLE roster DROP site
  ERROR 2BP01
DROP TABLE roster
  ERROR 2BP01
DROP ROLE staff
  ERROR 2BP01
ALTER TABLE trip RENAME tenant TO owner_id
ALTER POLICY low ON lot RENAME TO lower
COMMENT ON POLICY lower ON lot IS 'small lots'
SELECT polname, polcmd, polpermissive, obj_description(oid, 'pg_policy') FROM pg_policy ORDER BY 1
  audit|r|t|NULL
  edit|w|t|NULL
  lower|*|t|small lots
  own|*|t|NULL
  own|*|t|NULL
  peek|r|t|NULL
  post|a|t|NULL
  small|a|f|NULL
SELECT policyname, permissive, roles, cmd, qual FROM pg_policies WHERE policyname <> 'own' OR tablename = 'trip' ORDER BY 1
  audit|PERMISSIVE|{staff}|SELECT|true
  edit|PERMISSIVE|{public}|UPDATE|true
  lower|PERMISSIVE|{public}|ALL|(doubled < 10)
  own|PERMISSIVE|{public}|ALL|(owner_id = 1)
  peek|PERMISSIVE|{public}|SELECT|(tenant = 1)
  post|PERMISSIVE|{public}|INSERT|NULL
  small|RESTRICTIVE|{public}|INSERT|NULL
DROP TABLE roster CASCADE
DROP OWNED BY staff
DROP ROLE staff
DROP TABLE trip, lot
SELECT policyname FROM pg_policies ORDER BY 1
  edit
  peek
  post
  small
