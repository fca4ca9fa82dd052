-- The object that a name denotes can change, so text cannot refer to an OID alias.
CREATE TABLE audited (name regclass PRIMARY KEY, names regclass[] UNIQUE)
CREATE TABLE audit_rule (name text REFERENCES audited)
  ERROR 42804
CREATE TABLE audit_rule (name varchar(63) REFERENCES audited)
  ERROR 42804
CREATE TABLE audit_rule (names text[] REFERENCES audited (names))
  ERROR 42804
CREATE TABLE audit_rule (name regclass REFERENCES audited)
ALTER TABLE audit_rule ALTER name TYPE text
  ERROR 42804
CREATE TABLE label (name text PRIMARY KEY)
CREATE TABLE label_use (name text REFERENCES label)
ALTER TABLE label ALTER name TYPE regclass
  ERROR 42804
-- A value of a wider type matches only a parent that equals it exactly.
CREATE TABLE parent (day date UNIQUE, ratio real UNIQUE, network cidr UNIQUE)
CREATE TABLE child (day timestamp REFERENCES parent (day) ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED, ratio float8 REFERENCES parent (ratio) ON UPDATE CASCADE, network inet REFERENCES parent (network) ON UPDATE CASCADE)
CREATE INDEX ON child (ratio)
CREATE INDEX ON child (day)
INSERT INTO parent VALUES ('2026-01-01', 0.5, '10.0.0.0/8'), ('infinity', 0.1, NULL)
  INSERT 0 2
INSERT INTO child VALUES ('2026-01-01', 0.5, '10.0.0.0/8'), ('infinity', NULL, NULL)
  INSERT 0 2
INSERT INTO child (day) VALUES ('2026-01-01 00:00:01')
  ERROR 23503
INSERT INTO child (ratio) VALUES (0.1)
  ERROR 23503
INSERT INTO child (ratio) VALUES (1e300)
  ERROR 23503
INSERT INTO child (network) VALUES ('10.0.0.1/8')
  ERROR 23503
DO $$ BEGIN INSERT INTO child (day) VALUES ('2020-01-01 01:00'), ('2020-01-01 02:00'); DELETE FROM child WHERE day = '2020-01-01 01:00'; END $$
  ERROR 23503
DO $$ BEGIN INSERT INTO child (day) VALUES ('2020-01-01 01:00'); DELETE FROM child WHERE day = '2020-01-01 01:00'; END $$
UPDATE parent SET day = day + 1, ratio = 0.3, network = '11.0.0.0/8' WHERE ratio = 0.5
  UPDATE 1
DELETE FROM parent WHERE day = 'infinity'
  ERROR 23503
SELECT * FROM child ORDER BY day
  2026-01-02 00:00:00|0.30000001192092896|11.0.0.0/8
  infinity|NULL|NULL
-- A NOT VALID key tolerates a timestamp that equals no date only while it is unchanged.
CREATE TABLE visit (day timestamp)
INSERT INTO visit VALUES ('2020-01-01 01:00')
  INSERT 0 1
ALTER TABLE visit ADD FOREIGN KEY (day) REFERENCES parent (day) NOT VALID
UPDATE visit SET day = day
  UPDATE 1
UPDATE visit SET day = '2021-05-05 05:00'
  ERROR 23503
