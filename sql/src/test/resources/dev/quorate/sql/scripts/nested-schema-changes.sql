-- A statement goes on after one of its functions or triggers has changed the schema.
CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 1; END $$
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN coalesce(NEW, OLD); END $$
-- Sequences and names are looked up in the changed catalog.
CREATE SEQUENCE number
SELECT nextval('number'), run('ALTER SEQUENCE number RESTART 100'), nextval('number')
  1|1|100
SELECT setval('number', run('ALTER SEQUENCE number RESTART 500') + 699)
  700
SELECT nextval('number')
  701
SELECT nextval('counter_' || run('CREATE SEQUENCE counter_1')), lastval(), to_regclass('created_' || run('CREATE TABLE created_1 ()'))
  1|1|created_1
CREATE TABLE invoice (id int GENERATED ALWAYS AS IDENTITY)
CREATE TRIGGER restarts BEFORE INSERT ON invoice EXECUTE FUNCTION run_argument('ALTER SEQUENCE invoice_id_seq RESTART 50')
INSERT INTO invoice DEFAULT VALUES RETURNING id
  50
  INSERT 0 1
-- Foreign keys reach a new partition of the referencing table, also its first one.
CREATE TABLE account (id int PRIMARY KEY)
CREATE TABLE event (account_id int REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY LIST (account_id)
INSERT INTO account VALUES (1), (2), (3)
  INSERT 0 3
CREATE TRIGGER logs BEFORE DELETE ON account FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1)')
DELETE FROM account WHERE id = 1
  DELETE 1
SELECT count(*) FROM event
  0
CREATE TABLE event_default PARTITION OF event DEFAULT
INSERT INTO event VALUES (2)
  INSERT 0 1
CREATE TRIGGER prepares BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE TABLE event_7 PARTITION OF event FOR VALUES IN (7)')
UPDATE account SET id = 7 WHERE id = 2
  UPDATE 1
SELECT tableoid::regclass, * FROM event
  event_7|7
-- And a new partition of the referenced table.
CREATE TABLE journal (month int PRIMARY KEY) PARTITION BY LIST (month)
CREATE TABLE entry (month int REFERENCES journal)
CREATE TRIGGER opens BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE TABLE journal_2 PARTITION OF journal FOR VALUES IN (2); INSERT INTO journal VALUES (2)')
INSERT INTO entry VALUES (2)
  INSERT 0 1
-- ANALYZE leaves the storage that the enclosing statement is loading.
CREATE TEMP TABLE staging (id int)
CREATE TEMP TABLE report AS SELECT id, CASE WHEN id = 19000 THEN run('ANALYZE staging') END FROM generate_series(1, 20000) id
  SELECT 20000
SELECT count(*) FROM report
  20000
ALTER TABLE report ALTER id TYPE text USING id + CASE WHEN id = 19000 THEN run('ANALYZE staging') ELSE 0 END
SELECT count(*) FROM report
  20000
-- A STABLE function does not use an index that its caller's rows precede.
CREATE TEMP TABLE rate AS SELECT zone, zone * 10 AS amount FROM generate_series(1, 3) zone
  SELECT 3
CREATE FUNCTION get_rate(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(amount) FROM rate WHERE zone = $1); END $$
SELECT run('CREATE INDEX ON rate (zone)'), get_rate(2)
  1|20
