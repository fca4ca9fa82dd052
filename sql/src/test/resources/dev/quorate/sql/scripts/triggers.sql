-- The order, the rows and the results of triggers on tables.
CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE INFO '% % % % on % old % new % args % depth %', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, OLD, NEW, TG_ARGV, pg_trigger_depth();
  RETURN CASE WHEN TG_LEVEL = 'STATEMENT' THEN NULL WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;
END $$
CREATE TABLE t (id int PRIMARY KEY, gone int, a int CHECK (a < 100), b text, g int GENERATED ALWAYS AS (a * 2) STORED)
ALTER TABLE t DROP gone
CREATE UNIQUE INDEX ON t (b)
CREATE TRIGGER s_before BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON t EXECUTE FUNCTION report(1, 'two', three)
CREATE TRIGGER s_after AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON t FOR EACH STATEMENT EXECUTE PROCEDURE report()
CREATE TRIGGER r_before BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION report()
CREATE TRIGGER r_after AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION report()
INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y')
  INFO s_before BEFORE STATEMENT INSERT on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (1,10,x,) args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (2,20,y,) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (1,10,x,20) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (2,20,y,40) args <NULL> depth 1
  INFO s_after AFTER STATEMENT INSERT on t old <NULL> new <NULL> args <NULL> depth 1
  INSERT 0 2
UPDATE t SET a = a + 1 WHERE id = 1
  INFO s_before BEFORE STATEMENT UPDATE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW UPDATE on t old (1,10,x,20) new (1,11,x,) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on t old (1,10,x,20) new (1,11,x,22) args <NULL> depth 1
  INFO s_after AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  UPDATE 1
UPDATE t SET a = 0 WHERE false
  INFO s_before BEFORE STATEMENT UPDATE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO s_after AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  UPDATE 0
INSERT INTO t VALUES (2, 5, 'z'), (3, 30, 'w') ON CONFLICT (id) DO UPDATE SET a = excluded.a
  INFO s_before BEFORE STATEMENT INSERT on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO s_before BEFORE STATEMENT UPDATE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (2,5,z,) args <NULL> depth 1
  INFO r_before BEFORE ROW UPDATE on t old (2,20,y,40) new (2,5,y,) args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (3,30,w,) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on t old (2,20,y,40) new (2,5,y,10) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (3,30,w,60) args <NULL> depth 1
  INFO s_after AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  INFO s_after AFTER STATEMENT INSERT on t old <NULL> new <NULL> args <NULL> depth 1
  INSERT 0 2
INSERT INTO t VALUES (2, 5, 'z') ON CONFLICT DO NOTHING
  INFO s_before BEFORE STATEMENT INSERT on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (2,5,z,) args <NULL> depth 1
  INFO s_after AFTER STATEMENT INSERT on t old <NULL> new <NULL> args <NULL> depth 1
  INSERT 0 0
MERGE INTO t USING (VALUES (1), (3), (4)) v(id) ON t.id = v.id WHEN MATCHED AND t.id = 1 THEN UPDATE SET b = 'm' WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id)
  INFO s_before BEFORE STATEMENT INSERT on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO s_before BEFORE STATEMENT UPDATE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO s_before BEFORE STATEMENT DELETE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW UPDATE on t old (1,11,x,22) new (1,11,m,) args <NULL> depth 1
  INFO r_before BEFORE ROW DELETE on t old (3,30,w,60) new <NULL> args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (4,,,) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on t old (1,11,x,22) new (1,11,m,22) args <NULL> depth 1
  INFO r_after AFTER ROW DELETE on t old (3,30,w,60) new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (4,,,) args <NULL> depth 1
  INFO s_after AFTER STATEMENT DELETE on t old <NULL> new <NULL> args <NULL> depth 1
  INFO s_after AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  INFO s_after AFTER STATEMENT INSERT on t old <NULL> new <NULL> args <NULL> depth 1
  MERGE 3
WITH added AS (INSERT INTO t VALUES (5) RETURNING id) INSERT INTO t SELECT id + 1 FROM added
  INFO s_before BEFORE STATEMENT INSERT on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (5,,,) args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on t old <NULL> new (6,,,) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (5,,,) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on t old <NULL> new (6,,,) args <NULL> depth 1
  INFO s_after AFTER STATEMENT INSERT on t old <NULL> new <NULL> args <NULL> depth 1
  INSERT 0 1
DELETE FROM t WHERE id = 6 RETURNING id
  INFO s_before BEFORE STATEMENT DELETE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO r_before BEFORE ROW DELETE on t old (6,,,) new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW DELETE on t old (6,,,) new <NULL> args <NULL> depth 1
  INFO s_after AFTER STATEMENT DELETE on t old <NULL> new <NULL> args <NULL> depth 1
  6
  DELETE 1
TRUNCATE t
  INFO s_before BEFORE STATEMENT TRUNCATE on t old <NULL> new <NULL> args [0:2]={1,two,three} depth 1
  INFO s_after AFTER STATEMENT TRUNCATE on t old <NULL> new <NULL> args <NULL> depth 1
SELECT pg_get_triggerdef(oid), tgtype, tgenabled, tgnargs, tgargs FROM pg_trigger WHERE tgrelid = 't'::regclass ORDER BY tgname
  CREATE TRIGGER r_after AFTER INSERT OR DELETE OR UPDATE ON public.t FOR EACH ROW EXECUTE FUNCTION report()|29|O|0|\x
  CREATE TRIGGER r_before BEFORE INSERT OR DELETE OR UPDATE ON public.t FOR EACH ROW EXECUTE FUNCTION report()|31|O|0|\x
  CREATE TRIGGER s_after AFTER INSERT OR DELETE OR UPDATE OR TRUNCATE ON public.t FOR EACH STATEMENT EXECUTE FUNCTION report()|60|O|0|\x
  CREATE TRIGGER s_before BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON public.t FOR EACH STATEMENT EXECUTE FUNCTION report('1', 'two', 'three')|62|O|3|\x310074776f00746872656500
SELECT trigger_name, event_manipulation, action_order, action_statement, action_orientation, action_timing FROM information_schema.triggers WHERE trigger_name LIKE 's%' ORDER BY 1, 2
  s_after|DELETE|1|EXECUTE FUNCTION report()|STATEMENT|AFTER
  s_after|INSERT|1|EXECUTE FUNCTION report()|STATEMENT|AFTER
  s_after|UPDATE|1|EXECUTE FUNCTION report()|STATEMENT|AFTER
  s_before|DELETE|1|EXECUTE FUNCTION report('1', 'two', 'three')|STATEMENT|BEFORE
  s_before|INSERT|1|EXECUTE FUNCTION report('1', 'two', 'three')|STATEMENT|BEFORE
  s_before|UPDATE|1|EXECUTE FUNCTION report('1', 'two', 'three')|STATEMENT|BEFORE
ALTER TABLE t DISABLE TRIGGER ALL
INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y')
  INSERT 0 2
ALTER TABLE t ENABLE REPLICA TRIGGER r_before, ENABLE ALWAYS TRIGGER r_after, ENABLE TRIGGER s_after
UPDATE t SET a = 11 WHERE id = 1
  INFO r_after AFTER ROW UPDATE on t old (1,10,x,20) new (1,11,x,22) args <NULL> depth 1
  INFO s_after AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  UPDATE 1
SET session_replication_role = replica
UPDATE t SET a = 12 WHERE id = 1
  INFO r_before BEFORE ROW UPDATE on t old (1,11,x,22) new (1,12,x,) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on t old (1,11,x,22) new (1,12,x,24) args <NULL> depth 1
  UPDATE 1
RESET session_replication_role
ALTER TABLE t DISABLE TRIGGER USER
ALTER TABLE t ENABLE TRIGGER missing
  ERROR 42704
-- A BEFORE trigger changes columns that the statement does not name, or skips the row.
CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN RETURN CASE WHEN OLD.id = 1 THEN NULL ELSE OLD END; END IF;
  IF NEW.a = 0 THEN RETURN NULL; END IF;
  IF NEW.a = 77 THEN NEW.id := NEW.id + 70; END IF;
  NEW.b := 'b' || NEW.a;
  NEW.a := NEW.a + 1;
  RETURN NEW;
END $$
CREATE TRIGGER adjust BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION adjust()
INSERT INTO t VALUES (3, 0), (4, 40) RETURNING *
  4|41|b40|82
  INSERT 0 1
UPDATE t SET a = 50 WHERE id = 1 RETURNING *
  1|51|b50|102
  UPDATE 1
SELECT id FROM t WHERE b = 'b50'
  1
SELECT id FROM t WHERE b = 'x'
UPDATE t SET a = 50 WHERE id = 2
  ERROR 23505
UPDATE t SET a = 99 WHERE id = 2
  ERROR 23514
UPDATE t SET a = 0
  UPDATE 0
UPDATE t SET a = 77 WHERE id = 2 RETURNING *
  72|78|b77|156
  UPDATE 1
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET a = excluded.a RETURNING *
  1|7|b6|14
  INSERT 0 1
MERGE INTO t USING (VALUES (1), (9)) v(id) ON t.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.id, 0)
  MERGE 0
DELETE FROM t WHERE id < 5 RETURNING id
  4
  DELETE 1
SELECT * FROM t ORDER BY id
  1|7|b6|14
  72|78|b77|156
DROP FUNCTION adjust
  ERROR 2BP01
DROP FUNCTION adjust CASCADE
-- WHEN and UPDATE OF follow their columns.
CREATE TRIGGER changed AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.a IS DISTINCT FROM NEW.a) EXECUTE FUNCTION report()
CREATE TRIGGER any_change BEFORE UPDATE OF b ON t FOR EACH ROW WHEN (OLD.b <> NEW.b) EXECUTE FUNCTION report()
CREATE TRIGGER whole AFTER UPDATE OF g ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION report()
CREATE TRIGGER listed AFTER UPDATE OF b, id ON t EXECUTE FUNCTION report()
ALTER TABLE t RENAME a TO amount
UPDATE t SET amount = amount
  UPDATE 2
UPDATE t SET amount = 1 WHERE id = 1
  INFO changed AFTER ROW UPDATE on t old (1,7,b6,14) new (1,1,b6,2) args <NULL> depth 1
  INFO whole AFTER ROW UPDATE on t old (1,7,b6,14) new (1,1,b6,2) args <NULL> depth 1
  UPDATE 1
UPDATE t SET b = 'other' WHERE id = 1
  INFO any_change BEFORE ROW UPDATE on t old (1,1,b6,2) new (1,1,other,) args <NULL> depth 1
  INFO whole AFTER ROW UPDATE on t old (1,1,b6,2) new (1,1,other,2) args <NULL> depth 1
  INFO listed AFTER STATEMENT UPDATE on t old <NULL> new <NULL> args <NULL> depth 1
  UPDATE 1
SELECT pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgname IN ('changed', 'any_change', 'whole', 'listed') ORDER BY tgname
  CREATE TRIGGER any_change BEFORE UPDATE OF b ON t FOR EACH ROW WHEN (old.b <> new.b) EXECUTE FUNCTION report()
  CREATE TRIGGER changed AFTER UPDATE ON t FOR EACH ROW WHEN (old.amount IS DISTINCT FROM new.amount) EXECUTE FUNCTION report()
  CREATE TRIGGER listed AFTER UPDATE OF b, id ON t FOR EACH STATEMENT EXECUTE FUNCTION report()
  CREATE TRIGGER whole AFTER UPDATE OF g ON t FOR EACH ROW WHEN (old.* IS DISTINCT FROM new.*) EXECUTE FUNCTION report()
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'any_change'
  CREATE TRIGGER any_change BEFORE UPDATE OF b ON public.t FOR EACH ROW WHEN ((old.b <> new.b)) EXECUTE FUNCTION report()
ALTER TABLE t ALTER b TYPE varchar(9)
  ERROR 0A000
ALTER TABLE t DROP b
  ERROR 2BP01
ALTER TABLE t DROP b CASCADE
ALTER TRIGGER changed ON t RENAME TO whole
  ERROR 42710
ALTER TRIGGER changed ON t RENAME TO differs
COMMENT ON TRIGGER differs ON t IS 'audits'
SELECT tgname, obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgenabled = 'O' ORDER BY 1
  differs|audits
  whole|NULL
CREATE TRIGGER differs AFTER DELETE ON t EXECUTE FUNCTION report()
  ERROR 42710
CREATE OR REPLACE TRIGGER differs AFTER DELETE ON t EXECUTE FUNCTION report()
DELETE FROM t
  INFO differs AFTER STATEMENT DELETE on t old <NULL> new <NULL> args <NULL> depth 1
  DELETE 2
DROP TRIGGER differs ON t
DROP TRIGGER differs ON t
  ERROR 42704
DROP TRIGGER IF EXISTS differs ON missing
CREATE TRIGGER bad AFTER INSERT ON t FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION report()
  ERROR 42P17
CREATE TRIGGER bad AFTER INSERT ON t WHEN (NEW.id > 0) EXECUTE FUNCTION report()
  ERROR 42P17
CREATE TRIGGER bad BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.g > 0) EXECUTE FUNCTION report()
  ERROR 42P17
CREATE TRIGGER bad AFTER INSERT ON t FOR EACH ROW WHEN (EXISTS (SELECT)) EXECUTE FUNCTION report()
  ERROR 0A000
CREATE TRIGGER bad INSTEAD OF INSERT ON t FOR EACH ROW EXECUTE FUNCTION report()
  ERROR 42809
CREATE TRIGGER bad AFTER TRUNCATE ON t FOR EACH ROW EXECUTE FUNCTION report()
  ERROR 0A000
CREATE TRIGGER bad AFTER UPDATE OF missing ON t EXECUTE FUNCTION report()
  ERROR 42703
CREATE TRIGGER bad AFTER INSERT ON t EXECUTE FUNCTION missing()
  ERROR 42883
CREATE TRIGGER bad BEFORE INSERT ON t REFERENCING NEW TABLE n EXECUTE FUNCTION report()
  ERROR 42P17
SELECT report()
  ERROR 0A000
DROP TABLE t
SELECT count(*) FROM pg_trigger
  0
-- A trigger must not change a row that its statement has yet to write.
CREATE TABLE pair (id int PRIMARY KEY, n int)
INSERT INTO pair VALUES (1, 0), (2, 0)
  INSERT 0 2
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pair SET n = n + 10 WHERE id = TG_ARGV[0]::int;
  RETURN coalesce(NEW, OLD);
END $$
CREATE TRIGGER touch BEFORE UPDATE OR DELETE ON pair FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION touch(2)
UPDATE pair SET n = 1
  ERROR 27000
DELETE FROM pair WHERE id = 2
  ERROR 27000
UPDATE pair SET n = 1 FROM (VALUES (1), (2)) v(k) WHERE id = 1
  UPDATE 1
SELECT * FROM pair ORDER BY id
  1|1
  2|10
CREATE OR REPLACE TRIGGER touch AFTER UPDATE ON pair FOR EACH ROW EXECUTE FUNCTION touch(2)
UPDATE pair SET n = 1 WHERE id = 1
  ERROR 54001
-- Foreign-key actions and transition tables.
CREATE FUNCTION report_tables() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE removed text; added text;
BEGIN
  IF TG_OP <> 'INSERT' THEN SELECT string_agg(o::text, ' ' ORDER BY o::text) INTO removed FROM old_rows o; END IF;
  IF TG_OP <> 'DELETE' THEN EXECUTE 'SELECT string_agg(n::text, '' '' ORDER BY n::text) FROM new_rows n' INTO added; END IF;
  RAISE INFO '% % on % old % new %', TG_LEVEL, TG_OP, TG_TABLE_NAME, removed, added;
  RETURN NULL;
END $$
CREATE TABLE parent (id int PRIMARY KEY)
CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL)
CREATE TRIGGER inserted AFTER INSERT ON parent REFERENCING NEW TABLE AS new_rows FOR EACH ROW EXECUTE FUNCTION report_tables()
CREATE TRIGGER deleted AFTER DELETE ON parent REFERENCING OLD TABLE AS old_rows EXECUTE FUNCTION report_tables()
CREATE TRIGGER inserted AFTER INSERT ON child REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION report_tables()
CREATE TRIGGER updated AFTER UPDATE ON child REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows EXECUTE FUNCTION report_tables()
CREATE TRIGGER deleted AFTER DELETE ON child REFERENCING OLD TABLE AS old_rows EXECUTE FUNCTION report_tables()
CREATE TRIGGER s_before BEFORE UPDATE OR DELETE ON child EXECUTE FUNCTION report()
CREATE TRIGGER r_before BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION report()
CREATE TRIGGER r_after AFTER UPDATE OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION report()
INSERT INTO parent VALUES (1), (2), (3)
  INFO ROW INSERT on parent old <NULL> new (1) (2) (3)
  INFO ROW INSERT on parent old <NULL> new (1) (2) (3)
  INFO ROW INSERT on parent old <NULL> new (1) (2) (3)
  INSERT 0 3
INSERT INTO child VALUES (10, 1), (20, 2), (30, 3)
  INFO STATEMENT INSERT on child old <NULL> new (10,1) (20,2) (30,3)
  INSERT 0 3
INSERT INTO child VALUES (30, 3), (31, 3) ON CONFLICT (id) DO UPDATE SET parent_id = 3
  INFO s_before BEFORE STATEMENT UPDATE on child old <NULL> new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on child old (30,3) new (30,3) args <NULL> depth 1
  INFO STATEMENT UPDATE on child old (30,3) new (30,3)
  INFO STATEMENT INSERT on child old <NULL> new (31,3)
  INSERT 0 2
DELETE FROM parent WHERE id < 3
  INFO s_before BEFORE STATEMENT DELETE on child old <NULL> new <NULL> args <NULL> depth 2
  INFO r_before BEFORE ROW DELETE on child old (10,1) new <NULL> args <NULL> depth 2
  INFO r_before BEFORE ROW DELETE on child old (20,2) new <NULL> args <NULL> depth 2
  INFO STATEMENT DELETE on parent old (1) (2) new <NULL>
  INFO r_after AFTER ROW DELETE on child old (10,1) new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW DELETE on child old (20,2) new <NULL> args <NULL> depth 1
  INFO STATEMENT DELETE on child old (10,1) (20,2) new <NULL>
  DELETE 2
UPDATE parent SET id = 4
  INFO s_before BEFORE STATEMENT UPDATE on child old <NULL> new <NULL> args <NULL> depth 2
  INFO r_after AFTER ROW UPDATE on child old (30,3) new (30,) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on child old (31,3) new (31,) args <NULL> depth 1
  INFO STATEMENT UPDATE on child old (30,3) (31,3) new (30,) (31,)
  UPDATE 1
-- Deferred constraint triggers.
CREATE TABLE entry (id int PRIMARY KEY, amount int)
CREATE FUNCTION require_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT sum(amount) FROM entry) <> 0 THEN RAISE check_violation; END IF;
  RETURN NULL;
END $$
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT OR UPDATE ON entry DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_balance()
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'balanced'
  CREATE CONSTRAINT TRIGGER balanced AFTER INSERT OR UPDATE ON public.entry DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION require_balance()
INSERT INTO entry VALUES (1, 5)
  ERROR 23514
INSERT INTO entry VALUES (1, 5), (2, -5)
  INSERT 0 2
BEGIN
INSERT INTO entry VALUES (3, 1)
  INSERT 0 1
INSERT INTO entry VALUES (4, -1)
  INSERT 0 1
COMMIT
BEGIN
INSERT INTO entry VALUES (5, 1)
  INSERT 0 1
COMMIT
  ERROR 23514
BEGIN
INSERT INTO entry VALUES (5, 1)
  INSERT 0 1
SAVEPOINT s
SET CONSTRAINTS balanced IMMEDIATE
  ERROR 23514
ROLLBACK TO s
TRUNCATE entry
  ERROR 55006
ROLLBACK TO s
INSERT INTO entry VALUES (6, -1)
  INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
COMMIT
  ERROR 23514
SELECT count(*) FROM entry
  4
-- Partitions.
CREATE TABLE events (id int, kind text) PARTITION BY RANGE (id)
CREATE TABLE low PARTITION OF events FOR VALUES FROM (0) TO (10)
CREATE TRIGGER r_before BEFORE INSERT OR UPDATE OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION report()
CREATE TRIGGER r_after AFTER INSERT OR UPDATE OF kind OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION report()
CREATE TRIGGER updated AFTER UPDATE ON events REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows EXECUTE FUNCTION report_tables()
CREATE TABLE high (kind text, id int)
ALTER TABLE events ATTACH PARTITION high FOR VALUES FROM (10) TO (20)
INSERT INTO events VALUES (1, 'a'), (11, 'b')
  INFO r_before BEFORE ROW INSERT on low old <NULL> new (1,a) args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on high old <NULL> new (b,11) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on low old <NULL> new (1,a) args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on high old <NULL> new (b,11) args <NULL> depth 1
  INSERT 0 2
UPDATE events SET kind = 'c' WHERE id = 11
  INFO r_before BEFORE ROW UPDATE on high old (b,11) new (c,11) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on high old (b,11) new (c,11) args <NULL> depth 1
  INFO STATEMENT UPDATE on events old (11,b) new (11,c)
  UPDATE 1
UPDATE events SET id = 12 WHERE id = 1 RETURNING *
  INFO r_before BEFORE ROW UPDATE on low old (1,a) new (12,a) args <NULL> depth 1
  INFO r_before BEFORE ROW DELETE on low old (1,a) new <NULL> args <NULL> depth 1
  INFO r_before BEFORE ROW INSERT on high old <NULL> new (a,12) args <NULL> depth 1
  INFO r_after AFTER ROW DELETE on low old (1,a) new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on high old <NULL> new (a,12) args <NULL> depth 1
  INFO STATEMENT UPDATE on events old (1,a) new (12,a)
  12|a
  UPDATE 1
UPDATE high SET kind = 'd' WHERE id = 12
  INFO r_before BEFORE ROW UPDATE on high old (a,12) new (d,12) args <NULL> depth 1
  INFO r_after AFTER ROW UPDATE on high old (a,12) new (d,12) args <NULL> depth 1
  UPDATE 1
SELECT tgrelid::regclass::text, tgname, tgparentid <> 0 FROM pg_trigger WHERE tgrelid::regclass::text IN ('events', 'low', 'high') ORDER BY 1, 2
  events|r_after|f
  events|r_before|f
  events|updated|f
  high|r_after|t
  high|r_before|t
  low|r_after|t
  low|r_before|t
DROP TRIGGER r_before ON low
  ERROR 2BP01
DROP TRIGGER r_before ON events
CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.id - 10; RETURN NEW; END'
CREATE TRIGGER shift BEFORE INSERT OR UPDATE ON high FOR EACH ROW EXECUTE FUNCTION shift()
INSERT INTO events VALUES (13, 'e')
  ERROR 23514
UPDATE events SET kind = 'f' WHERE id = 11 RETURNING *
  INFO r_after AFTER ROW DELETE on high old (c,11) new <NULL> args <NULL> depth 1
  INFO r_after AFTER ROW INSERT on low old <NULL> new (1,f) args <NULL> depth 1
  INFO STATEMENT UPDATE on events old (11,c) new (1,f)
  1|f
  UPDATE 1
ALTER TABLE events DETACH PARTITION high
DELETE FROM high
  DELETE 1
DROP TABLE events
-- Views.
CREATE TABLE person (id int PRIMARY KEY, name text)
CREATE VIEW shouted AS SELECT id, upper(name) AS name FROM person
CREATE FUNCTION write_person() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.name = 'skip' THEN RETURN NULL; END IF;
  DELETE FROM person WHERE id = OLD.id;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  INSERT INTO person VALUES (NEW.id, lower(NEW.name));
  NEW.name := upper(NEW.name);
  RETURN NEW;
END $$
CREATE TRIGGER instead INSTEAD OF INSERT OR UPDATE OR DELETE ON shouted FOR EACH ROW EXECUTE FUNCTION write_person()
CREATE TRIGGER s_after AFTER UPDATE ON shouted EXECUTE FUNCTION report()
CREATE TRIGGER bad BEFORE UPDATE ON shouted FOR EACH ROW EXECUTE FUNCTION report()
  ERROR 42809
INSERT INTO shouted VALUES (1, 'Ann'), (2, 'skip'), (3, 'Cy') RETURNING *
  1|ANN
  3|CY
  INSERT 0 2
UPDATE shouted s SET name = s.name || v.suffix FROM (VALUES (1, 'a')) v(id, suffix) WHERE s.id = v.id RETURNING s.*, suffix
  INFO s_after AFTER STATEMENT UPDATE on shouted old <NULL> new <NULL> args <NULL> depth 1
  1|ANNA|a
  UPDATE 1
DELETE FROM shouted WHERE name = 'CY' RETURNING id
  3
  DELETE 1
INSERT INTO shouted VALUES (5, 'x') ON CONFLICT DO NOTHING
  INSERT 0 1
SELECT * FROM person ORDER BY id
  1|anna
  5|x
-- Privileges.
CREATE ROLE clerk
GRANT INSERT ON shouted TO clerk
SET ROLE clerk
INSERT INTO shouted VALUES (7, 'g')
  ERROR 42501
DELETE FROM shouted
  ERROR 42501
CREATE TRIGGER mine AFTER INSERT ON person EXECUTE FUNCTION report()
  ERROR 42501
DROP TRIGGER instead ON shouted
  ERROR 42501
RESET ROLE
ALTER FUNCTION write_person SECURITY DEFINER
REVOKE ALL ON FUNCTION write_person FROM PUBLIC
GRANT TRIGGER ON person TO clerk
SET ROLE clerk
INSERT INTO shouted VALUES (7, 'g')
  INSERT 0 1
CREATE TRIGGER mine AFTER INSERT ON person EXECUTE FUNCTION write_person()
  ERROR 42501
CREATE TRIGGER mine AFTER INSERT ON person EXECUTE FUNCTION report()
RESET ROLE
DROP VIEW shouted
-- A nested statement cannot change the definition of a table that is in use.
CREATE TABLE busy (id int PRIMARY KEY, n int)
CREATE TABLE busy_child (id int REFERENCES busy ON DELETE CASCADE)
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE TG_ARGV[0]; RETURN coalesce(NEW, OLD); END'
CREATE FUNCTION run_command(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'
INSERT INTO busy VALUES (1, run_command('CREATE INDEX ON busy (n)'))
  ERROR 55006
INSERT INTO busy VALUES (1, run_command('GRANT SELECT ON busy TO clerk'))
  INSERT 0 1
INSERT INTO busy_child VALUES (run_command('CREATE TABLE idle ()'))
  INSERT 0 1
SELECT run_command('TRUNCATE busy_child') FROM busy_child
  ERROR 55006
DO 'DECLARE r record; BEGIN FOR r IN SELECT * FROM busy LOOP ALTER TABLE busy ADD m int; END LOOP; END'
  ERROR 55006
DO 'BEGIN PERFORM * FROM busy; ALTER TABLE busy ADD m int; END'
CREATE TRIGGER ddl BEFORE DELETE ON busy_child FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE INDEX ON busy_child (id)')
DELETE FROM busy
  ERROR 55006
CREATE TRIGGER refill AFTER TRUNCATE ON busy_child EXECUTE FUNCTION run_argument('INSERT INTO busy_child VALUES (NULL)')
TRUNCATE busy_child
SELECT * FROM busy_child
  NULL
CREATE TRIGGER bad BEFORE INSERT ON busy FOR EACH ROW WHEN (NEW.tableoid <> 0) EXECUTE FUNCTION report()
  ERROR 0A000
CREATE TRIGGER bad BEFORE INSERT ON busy FOR EACH ROW EXECUTE FUNCTION now()
  ERROR 42P17
CREATE TRIGGER minimal BEFORE UPDATE ON busy FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
UPDATE busy SET n = 2
  UPDATE 1
UPDATE busy SET n = 2
  UPDATE 0
SELECT pg_get_triggerdef(oid), tgfoid::regproc FROM pg_trigger WHERE tgname = 'minimal'
  CREATE TRIGGER minimal BEFORE UPDATE ON public.busy FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()|suppress_redundant_updates_trigger
SELECT contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'balanced'
  t|TRIGGER DEFERRABLE INITIALLY DEFERRED
-- A row that leaves its partition stays deleted if a trigger skips its insertion.
CREATE TABLE moved (id int) PARTITION BY LIST (id)
CREATE TABLE moved_1 PARTITION OF moved FOR VALUES IN (1)
CREATE TABLE moved_2 PARTITION OF moved FOR VALUES IN (2)
INSERT INTO moved VALUES (1)
  INSERT 0 1
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER skip BEFORE INSERT ON moved FOR EACH ROW EXECUTE FUNCTION skip_row()
MERGE INTO moved USING (VALUES (1)) v(k) ON id = k WHEN MATCHED THEN UPDATE SET id = 2
  MERGE 0
SELECT count(*) FROM moved
  0
