-- A literal keeps its type when that of a column changes.
CREATE TABLE ratio (id int, value real)
CREATE UNIQUE INDEX ON ratio (id) WHERE value = '0.2'
ALTER TABLE ratio ALTER value TYPE float8
INSERT INTO ratio VALUES (1, 0.2::real), (1, 0.2::real)
  ERROR 23505
INSERT INTO ratio VALUES (1, 0.2), (1, 0.2)
  INSERT 0 2
CREATE TABLE padded (id int, value char(4))
CREATE UNIQUE INDEX ON padded (id) WHERE value = 'ab  '
ALTER TABLE padded ALTER value TYPE text
INSERT INTO padded VALUES (1, 'ab'), (1, 'ab')
  ERROR 23505
CREATE TABLE mixed (id int, code text, amount int CHECK (amount >= '10'))
CREATE INDEX ON mixed (id) WHERE code > '10'
ALTER TABLE mixed ALTER code TYPE int USING code::int
  ERROR 42883
ALTER TABLE mixed ALTER amount TYPE text
  ERROR 42883
-- So does a default.
CREATE TYPE state AS ENUM ('open', 'closed')
CREATE TABLE filled (code int DEFAULT '007', flag bool DEFAULT 'y', label text DEFAULT 'open', status state DEFAULT 'open', sizes int[] DEFAULT '{01}', ratio real DEFAULT '0.1')
ALTER TABLE filled ALTER code TYPE text, ALTER flag TYPE text, ALTER status TYPE text, ALTER sizes TYPE text[], ALTER ratio TYPE float8
ALTER TABLE filled ALTER label TYPE state USING label::state
  ERROR 42804
INSERT INTO filled DEFAULT VALUES RETURNING *
  7|true|open|open|{1}|0.10000000149011612
  INSERT 0 1
-- Implicit casts stay too.
CREATE TABLE share (amount numeric CHECK (amount / 2 > 0))
ALTER TABLE share ALTER amount TYPE int
INSERT INTO share VALUES (1)
  INSERT 0 1
CREATE TABLE ticket (status varchar(9) CHECK (status IN ('open', 'closed')) CHECK (status < 'p') CHECK (status LIKE '%e%'))
ALTER TABLE ticket ALTER status TYPE state USING status::state
INSERT INTO ticket VALUES ('closed')
  INSERT 0 1
CREATE TABLE code (value varchar(9) CHECK (value > '10'))
ALTER TABLE code ALTER value TYPE int USING value::int
INSERT INTO code VALUES (9)
  INSERT 0 1
CREATE TABLE counter (value int CHECK (value < 5000000000 AND value + value * 0.5 > 0), ratio real CHECK (ratio <= 0.1))
ALTER TABLE counter ALTER value TYPE numeric, ALTER ratio TYPE float8
INSERT INTO counter VALUES (4999999999.6, 0.1)
  INSERT 0 1
CREATE TABLE event (day date CHECK (extract(year FROM day) BETWEEN 2000 AND 2100), name varchar(9) CHECK (trim(name) NOT SIMILAR TO 'x%' AND substring(name FROM 1 FOR 1) <> ''))
ALTER TABLE event ALTER day TYPE timestamp, ALTER name TYPE char(5)
INSERT INTO event VALUES ('2020-01-01', 'a')
  INSERT 0 1
INSERT INTO event VALUES ('2020-01-01', 'xa')
  ERROR 23514
-- An expression whose meaning stays keeps its text, and an upsert still finds its index.
CREATE TABLE stock (id int, amount int CHECK (amount > 0), kind varchar(9))
CREATE UNIQUE INDEX ON stock (id) WHERE kind = 'a' AND amount > 1
ALTER TABLE stock ALTER amount TYPE bigint, ALTER kind TYPE varchar(5)
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'stock_amount_check'
  CHECK ((amount > 0))
INSERT INTO stock VALUES (1, 2, 'a'), (1, 2, 'a') ON CONFLICT (id) WHERE kind = 'a' AND amount > 1 DO NOTHING
  INSERT 0 1
-- A cast from text to an enum depends on labels, which can be renamed.
CREATE TABLE parcel (label text, labels text[], status state)
CREATE INDEX ON parcel ((label::state))
  ERROR 42P17
CREATE INDEX ON parcel ((labels::state[]))
  ERROR 42P17
CREATE INDEX ON parcel ((label::state[]))
  ERROR 42P17
CREATE INDEX ON parcel (label) WHERE label::state = 'open'
  ERROR 42P17
ALTER TABLE parcel ADD parsed state GENERATED ALWAYS AS (label::state) STORED
  ERROR 42P17
CREATE INDEX ON parcel (label) WHERE status = 'open'::state OR status = ANY ('{closed}')
-- Only operators take mixed integers, and an IN list keeps the type of its array.
CREATE TABLE small (halved smallint CHECK (coalesce(halved, 0) / 2 = 1), odd smallint CHECK (odd % 2 = 1), ranged int CHECK (ranged BETWEEN 1 AND 9.5))
ALTER TABLE small ALTER halved TYPE numeric, ALTER odd TYPE real
ALTER TABLE small ALTER ranged TYPE text
  ERROR 42883
INSERT INTO small VALUES (3, 3, 3)
  INSERT 0 1
CREATE TABLE listed (code text CHECK (code IN ('a ', 'b')))
ALTER TABLE listed ALTER code TYPE char(5)
INSERT INTO listed VALUES ('a')
  ERROR 23514
-- A wider integer can change the result of a check.
CREATE TABLE widened (code int CHECK (length(to_hex(code)) <= 8), bits int CHECK (bits << 31 < 0), size int CHECK (abs(size) > 0))
INSERT INTO widened VALUES (-1, 1, 1)
  INSERT 0 1
ALTER TABLE widened ALTER code TYPE bigint
  ERROR 23514
ALTER TABLE widened ALTER bits TYPE bigint
  ERROR 23514
ALTER TABLE widened ALTER size TYPE bigint
-- The rename of a label leaves equal text.
CREATE TYPE gate AS ENUM ('open', 'held')
CREATE TABLE gated (plain gate DEFAULT 'open', chosen gate DEFAULT CASE WHEN lower('OPEN') = 'open' THEN 'open'::gate ELSE 'held' END)
ALTER TYPE gate RENAME VALUE 'open' TO 'active'
INSERT INTO gated DEFAULT VALUES RETURNING *
  active|active
  INSERT 0 1
