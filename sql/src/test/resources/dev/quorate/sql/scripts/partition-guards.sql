-- The owner of a partitioned table cannot alter the partition of another role
CREATE ROLE alice
CREATE TABLE load (id int, weight int) PARTITION BY RANGE (id)
CREATE TABLE load_1 PARTITION OF load FOR VALUES FROM (0) TO (100)
ALTER TABLE load OWNER TO alice
SET ROLE alice
ALTER TABLE load ADD note text
  ERROR 42501
ALTER TABLE load DROP weight
  ERROR 42501
ALTER TABLE load ALTER weight TYPE bigint
  ERROR 42501
ALTER TABLE load ALTER weight SET DEFAULT 1
  ERROR 42501
ALTER TABLE load ALTER weight SET NOT NULL
  ERROR 42501
ALTER TABLE load RENAME weight TO mass
  ERROR 42501
ALTER TABLE load ADD CHECK (weight > 0)
  ERROR 42501
ALTER TABLE ONLY load ALTER weight SET DEFAULT 1
RESET ROLE
-- A transition table has only the rows of the statements that name its table
CREATE FUNCTION list_added() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE INFO '%: %', TG_TABLE_NAME, (SELECT array_agg(id ORDER BY id) FROM added); RETURN NULL; END $$
CREATE TRIGGER list_added AFTER INSERT ON load REFERENCING NEW TABLE AS added EXECUTE FUNCTION list_added()
CREATE TRIGGER list_added AFTER INSERT ON load_1 REFERENCING NEW TABLE AS added EXECUTE FUNCTION list_added()
WITH direct AS (INSERT INTO load_1 VALUES (1) RETURNING id) INSERT INTO load SELECT id + 1 FROM direct
  INFO load_1: {1}
  INFO load: {2}
  INSERT 0 1
-- Refusals
CREATE TABLE parent_key (a int PRIMARY KEY)
CREATE TABLE child_key (a int REFERENCES parent_key) PARTITION BY LIST (a)
ALTER TABLE child_key ATTACH PARTITION parent_key FOR VALUES IN (1)
  ERROR 0A000
BEGIN
REINDEX TABLE load
  ERROR 25001
ROLLBACK
