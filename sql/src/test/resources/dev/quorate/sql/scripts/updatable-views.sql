CREATE TABLE parcel (id int PRIMARY KEY, weight int DEFAULT 5, label text, tags text[])
INSERT INTO parcel VALUES (1, 1, '1'), (2, 20, '2'), (3, 300, 'secret')
  INSERT 0 3
CREATE VIEW light (name, mass, key, doubled) AS SELECT label, weight, id, weight * 2 FROM parcel p WHERE p.weight < 100
ALTER TABLE parcel RENAME label TO title
INSERT INTO light VALUES ('4', 4, 4) RETURNING *
  4|4|4|8
  INSERT 0 1
INSERT INTO light (key) VALUES (5) RETURNING light
  (,5,5,10)
  INSERT 0 1
INSERT INTO light VALUES ('6', 6, 6, 12)
  ERROR 0A000
INSERT INTO light (key, mass) VALUES (6, 600)
  INSERT 0 1
UPDATE light SET mass = doubled WHERE key IN (1, 3) RETURNING key, doubled
  1|4
  UPDATE 1
UPDATE light l SET name = n FROM (VALUES (4)) v (n) WHERE l.key = n
  UPDATE 1
UPDATE light SET doubled = 0
  ERROR 0A000
UPDATE light SET weight = 0
  ERROR 42703
INSERT INTO light (key, mass) VALUES (1, 7) ON CONFLICT (key) DO UPDATE SET mass = excluded.doubled + light.mass RETURNING mass
  16
  INSERT 0 1
DELETE FROM light WHERE key > 2 RETURNING key
  4
  5
  DELETE 2
MERGE INTO light USING (SELECT 1) s ON false WHEN MATCHED THEN DELETE
  ERROR 0A000
SELECT * FROM parcel ORDER BY id
  1|16|1|NULL
  2|20|2|NULL
  3|300|secret|NULL
  6|600|NULL|NULL
CREATE VIEW twice AS SELECT id, id AS again, tags FROM parcel
INSERT INTO twice VALUES (8, 9)
  ERROR 42601
UPDATE twice SET id = 8, again = 9
  ERROR 42601
UPDATE twice SET tags[2] = 'b' WHERE again = 1 RETURNING tags
  [2:2]={b}
  UPDATE 1
-- Views that are not updatable
CREATE VIEW total AS SELECT sum(weight) FROM parcel
CREATE VIEW first_row AS SELECT * FROM parcel LIMIT 1
CREATE VIEW joined AS SELECT a.* FROM parcel a, parcel b
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY id) FROM parcel
CREATE VIEW computed AS SELECT id + 1 AS next FROM parcel
CREATE VIEW above AS SELECT * FROM first_row
DELETE FROM total
  ERROR 55000
UPDATE first_row SET weight = 0
  ERROR 55000
INSERT INTO joined VALUES (9)
  ERROR 55000
DELETE FROM ranked
  ERROR 55000
UPDATE computed SET next = 0
  ERROR 55000
DELETE FROM computed WHERE next = 7
  DELETE 1
DELETE FROM above
  ERROR 55000
CREATE VIEW wrong AS SELECT DISTINCT id FROM parcel WITH CHECK OPTION
  ERROR 0A000
ALTER VIEW light SET (check_option = sometimes)
  ERROR 22023
-- Check options
CREATE VIEW positive AS SELECT * FROM light WHERE mass > 0 WITH LOCAL CHECK OPTION
INSERT INTO positive (key, mass) VALUES (10, 0)
  ERROR 44000
INSERT INTO positive (key, mass) VALUES (10, NULL)
  ERROR 44000
INSERT INTO positive (key, mass) VALUES (10, 1000)
  INSERT 0 1
INSERT INTO positive (key, mass) VALUES (10, 0) ON CONFLICT DO NOTHING
  INSERT 0 0
INSERT INTO positive (key, mass) VALUES (1, 1) ON CONFLICT (key) DO UPDATE SET mass = 0
  ERROR 44000
ALTER VIEW positive SET (check_option = cascaded)
INSERT INTO positive (key, mass) VALUES (11, 1000)
  ERROR 44000
UPDATE positive SET mass = 1000
  ERROR 44000
UPDATE positive SET name = name
  UPDATE 2
CREATE VIEW unchecked AS SELECT * FROM positive WHERE key < 5
UPDATE unchecked SET key = key + 20 WHERE key = 2
  UPDATE 1
UPDATE unchecked SET mass = 0
  ERROR 44000
CREATE TABLE allowed (id int)
INSERT INTO allowed VALUES (1), (30)
  INSERT 0 2
CREATE VIEW listed AS SELECT * FROM parcel WHERE id IN (SELECT id FROM allowed) WITH CHECK OPTION
INSERT INTO listed (id) VALUES (30)
  INSERT 0 1
UPDATE listed SET weight = 2
  UPDATE 2
UPDATE listed SET id = 31 WHERE id = 30
  ERROR 44000
-- A view over one with a trigger
CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.weight = NEW.weight + 1; RETURN NEW; END $$
CREATE TRIGGER add_one INSTEAD OF INSERT OR UPDATE ON first_row FOR EACH ROW EXECUTE FUNCTION add_one()
CREATE OR REPLACE VIEW above AS SELECT * FROM first_row WHERE weight IS DISTINCT FROM 10 WITH CHECK OPTION
INSERT INTO above VALUES (1, 1) RETURNING weight
  2
  INSERT 0 1
INSERT INTO above VALUES (1, 9)
  ERROR 44000
UPDATE above SET weight = 9
  ERROR 44000
SELECT table_name, check_option, is_updatable, is_insertable_into, is_trigger_updatable, is_trigger_deletable FROM information_schema.views WHERE table_schema = 'public' ORDER BY 1
  above|CASCADED|NO|NO|NO|NO
  computed|NONE|NO|NO|NO|NO
  first_row|NONE|NO|NO|YES|NO
  joined|NONE|NO|NO|NO|NO
  light|NONE|YES|YES|NO|NO
  listed|CASCADED|YES|YES|NO|NO
  positive|CASCADED|YES|YES|NO|NO
  ranked|NONE|NO|NO|NO|NO
  total|NONE|NO|NO|NO|NO
  twice|NONE|YES|YES|NO|NO
  unchecked|NONE|YES|YES|NO|NO
SELECT column_name, is_updatable FROM information_schema.columns WHERE table_name = 'positive' ORDER BY 1
  doubled|NO
  key|YES
  mass|YES
  name|YES
SELECT pg_relation_is_updatable('above', true), pg_relation_is_updatable('computed', false), pg_relation_is_updatable('parcel', false)
  12|16|28
-- Privileges and barriers
CREATE ROLE alice
CREATE FUNCTION leak(int) RETURNS bool COST 0.0001 LANGUAGE plpgsql AS $$ BEGIN RAISE INFO 'saw %', $1; RETURN true; END $$
ALTER VIEW light SET (security_barrier = true)
GRANT SELECT, UPDATE (mass), DELETE ON light TO alice
SET ROLE alice
UPDATE light SET mass = 3 WHERE leak(mass / 100)
  INFO saw 0
  INFO saw 0
  INFO saw 0
  UPDATE 3
UPDATE light SET name = ''
  ERROR 42501
INSERT INTO light (key) VALUES (40)
  ERROR 42501
DELETE FROM light WHERE name::int = 0
  DELETE 0
RESET ROLE
ALTER VIEW light SET (security_invoker = on)
SELECT reloptions FROM pg_class WHERE relname = 'light'
  {security_barrier=true,security_invoker=on}
SET ROLE alice
SELECT key FROM light
  ERROR 42501
UPDATE light SET mass = 4
  ERROR 42501
RESET ROLE
GRANT UPDATE (weight) ON parcel TO alice
SET ROLE alice
UPDATE light SET mass = 4
  UPDATE 3
UPDATE light SET mass = 4 WHERE key = 1
  ERROR 42501
RESET ROLE
-- Defaults
CREATE SEQUENCE crate_number
CREATE TABLE crate (id int DEFAULT 1, size int DEFAULT 2, price int DEFAULT 3)
CREATE VIEW inner_crate AS SELECT * FROM crate
CREATE VIEW outer_crate AS SELECT size, id FROM inner_crate
ALTER VIEW inner_crate ALTER id SET DEFAULT nextval('crate_number')
ALTER TABLE inner_crate ALTER COLUMN size SET DEFAULT 20
ALTER VIEW outer_crate ALTER size SET DEFAULT 200
CREATE OR REPLACE VIEW outer_crate AS SELECT size, id, price FROM inner_crate
ALTER SEQUENCE crate_number RENAME TO crate_id
INSERT INTO outer_crate DEFAULT VALUES RETURNING *
  200|1|3
  INSERT 0 1
INSERT INTO outer_crate VALUES (DEFAULT, 7), (8, DEFAULT) RETURNING *
  200|7|3
  8|2|3
  INSERT 0 2
UPDATE outer_crate SET size = DEFAULT, price = DEFAULT WHERE id = 2 RETURNING *
  200|2|NULL
  UPDATE 1
SELECT column_default FROM information_schema.columns WHERE table_name = 'inner_crate' ORDER BY ordinal_position
  nextval('crate_id'::regclass)
  20
  NULL
DROP SEQUENCE crate_id
  ERROR 2BP01
DROP SEQUENCE crate_id CASCADE
ALTER VIEW outer_crate ALTER size DROP DEFAULT
INSERT INTO outer_crate DEFAULT VALUES RETURNING *
  20|1|3
  INSERT 0 1
GRANT CREATE ON SCHEMA public TO alice
GRANT INSERT (id) ON crate TO alice
SET ROLE alice
CREATE VIEW free_crate AS SELECT id, price FROM crate
INSERT INTO free_crate (id) VALUES (9)
  INSERT 0 1
