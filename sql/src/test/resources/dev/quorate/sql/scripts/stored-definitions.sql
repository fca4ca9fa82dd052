-- Time literals get their values when a definition is created.
SET timezone = 'Asia/Tokyo'
CREATE TABLE booking (id int PRIMARY KEY, starts_at timestamptz DEFAULT '2026-06-02' CHECK (starts_at >= '2026-06-01'))
CREATE INDEX late_booking ON booking (id) WHERE starts_at > '2026-06-01 01:00'
ALTER TABLE booking ADD is_late boolean GENERATED ALWAYS AS (starts_at > '2026-06-01 01:00') STORED
CREATE VIEW opening AS SELECT * FROM (SELECT '2026-06-01' UNION SELECT '2026-06-03'::timestamptz) s
CREATE VIEW grouped AS SELECT (SELECT true WHERE '2026-06-01'::timestamptz < '2026-05-31 20:00+00') AS is_early FROM booking GROUP BY (SELECT true WHERE '2026-06-01'::timestamptz < '2026-05-31 20:00+00')
CREATE VIEW compared AS SELECT id FROM booking WHERE '2026-06-01 03:00' BETWEEN date '2026-06-01' AND starts_at
CREATE VIEW collected AS SELECT array_agg(DISTINCT least(starts_at, '2026-06-01') ORDER BY least(starts_at, '2026-06-01')) AS times FROM booking
SET timezone = 'America/New_York'
INSERT INTO booking VALUES (1, '2026-05-31 15:00+00'), (2, '2026-05-31 20:00+00'), (3, DEFAULT)
  INSERT 0 3
INSERT INTO booking VALUES (4, '2026-05-31 14:59+00')
  ERROR 23514
SET timezone = 'UTC'
SELECT * FROM booking ORDER BY id
  1|2026-05-31 15:00:00+00|f
  2|2026-05-31 20:00:00+00|t
  3|2026-06-01 15:00:00+00|t
SELECT id FROM booking WHERE starts_at > '2026-05-31 16:00' ORDER BY id
  2
  3
SELECT "?column?" FROM opening ORDER BY 1
  2026-05-31 15:00:00+00
  2026-06-02 15:00:00+00
SELECT * FROM grouped
  t
SELECT * FROM compared ORDER BY id
  2
  3
SELECT * FROM collected
  {"2026-05-31 15:00:00+00"}
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'booking_starts_at_check'
  CHECK ((starts_at >= '2026-05-31 15:00:00+00'::timestamp with time zone))
SELECT pg_get_indexdef('late_booking'::regclass)
  CREATE INDEX late_booking ON public.booking USING btree (id) WHERE (starts_at > '2026-05-31 16:00:00+00'::timestamp with time zone)
CREATE UNIQUE INDEX ON booking (starts_at) WHERE starts_at > '2026-06-01'
INSERT INTO booking (id) VALUES (5) ON CONFLICT (starts_at) WHERE starts_at > '2026-06-01' DO NOTHING
  INSERT 0 0
-- 'now' is the time of the definition, and text that is cast is read by each use.
CREATE TABLE stamp (fixed timestamptz DEFAULT 'now', moving timestamptz DEFAULT 'now'::text::timestamptz, day date DEFAULT 'today')
CREATE VIEW creation AS SELECT 'now'::timestamptz AS created_at
INSERT INTO stamp DEFAULT VALUES
  INSERT 0 1
SELECT count(*) FROM pg_sleep(0.002)
  1
INSERT INTO stamp DEFAULT VALUES
  INSERT 0 1
SELECT count(DISTINCT fixed), count(DISTINCT moving), bool_and(day = fixed::date) FROM stamp
  1|2|t
SELECT created_at < now(), 'now'::timestamptz = now() FROM creation
  t|t
-- A literal keeps its type when its column gets another.
CREATE TABLE shift (id int, starts_at timestamp DEFAULT '2026-06-01')
ALTER TABLE shift ALTER starts_at TYPE timestamptz
SET timezone = 'Asia/Tokyo'
INSERT INTO shift VALUES (1) RETURNING starts_at
  2026-06-01 00:00:00+09
  INSERT 0 1
ALTER TABLE shift ALTER id TYPE timestamptz USING '2026-06-01'
SELECT id FROM shift
  2026-06-01 00:00:00+09
RESET timezone
-- Object names are resolved with the search path of the definition, and follow renames.
CREATE SCHEMA depot; CREATE SEQUENCE depot.counter START 100; CREATE SEQUENCE counter; CREATE TYPE depot.state AS ENUM ('open')
CREATE VIEW public_counter AS SELECT 'counter'::regclass AS value
SET search_path = depot
CREATE TABLE public.names (relation regclass DEFAULT 'counter', relations regclass[] DEFAULT '{counter}', type regtype DEFAULT 'state', schema regnamespace DEFAULT 'depot')
SELECT * FROM public.public_counter
  public.counter
RESET search_path
ALTER SEQUENCE depot.counter RENAME TO ticket; ALTER TYPE depot.state RENAME TO status; ALTER SCHEMA depot RENAME TO hub
INSERT INTO names DEFAULT VALUES RETURNING *
  hub.ticket|{hub.ticket}|hub.status|hub
  INSERT 0 1
-- An index has the same entries under any extra_float_digits.
CREATE TABLE reading (id int PRIMARY KEY, value float8)
CREATE UNIQUE INDEX ON reading ((value::text))
CREATE INDEX ON reading (id) WHERE length(value::text) > 18
INSERT INTO reading VALUES (1, 0.12345678901234568), (2, 0.22345678901234568)
  INSERT 0 2
SELECT 0.12345678901234568::float8::text
  0.12345678901234568
SET extra_float_digits = 0
SELECT 0.12345678901234568::float8::text AS rounded
  0.123456789012346
DELETE FROM reading WHERE id = 1
  DELETE 1
-- PostgreSQL returns this row only if it does not use the index.
SELECT id FROM reading WHERE value::text = '0.223456789012346'
  2
RESET extra_float_digits
SELECT id FROM reading WHERE value::text = '0.12345678901234568'
SELECT id FROM reading WHERE length(value::text) > 18 AND id < 2
INSERT INTO reading VALUES (3, 0.12345678901234568)
  INSERT 0 1
-- A view keeps its columns, and a whole row follows its table.
CREATE SCHEMA east; CREATE TABLE east.parcel (unused int, id int, weight int); CREATE TABLE parcel (id int, height int)
INSERT INTO east.parcel VALUES (0, 1, 2)
  INSERT 0 1
INSERT INTO parcel VALUES (1, 3)
  INSERT 0 1
CREATE VIEW aliased AS SELECT b, c FROM east.parcel p (a, b, c)
CREATE VIEW qualified AS SELECT east.parcel.weight, public.parcel.height FROM east.parcel, parcel
CREATE VIEW whole_row AS SELECT to_json(p) AS document FROM parcel p
ALTER TABLE east.parcel DROP unused
ALTER SCHEMA east RENAME TO west; ALTER TABLE parcel RENAME TO box; ALTER TABLE box RENAME height TO depth; ALTER TABLE box ADD height int DEFAULT 4
SELECT * FROM aliased, qualified, whole_row
  1|2|2|3|{"id":1,"depth":3,"height":4}
SELECT to_json(b) FROM box b (x, y)
  {"id":1,"depth":3,"height":4}
-- A regclass constant depends on its relation.
CREATE TABLE target (self regclass DEFAULT 'target'); CREATE VIEW pointer AS SELECT 'target'::regclass AS relation
DROP TABLE target
  ERROR 2BP01
DROP VIEW pointer; DROP TABLE target
-- Every view has a definition, and functions that read a setting cannot be indexed.
SELECT bool_and(definition <> '') FROM pg_views
  t
CREATE TABLE setting_dependent (at timestamptz, span interval, value float8)
CREATE INDEX ON setting_dependent ((at || ''))
  ERROR 42P17
CREATE INDEX ON setting_dependent (('' || span))
  ERROR 42P17
CREATE INDEX ON setting_dependent (concat(at))
  ERROR 42P17
CREATE INDEX ON setting_dependent (format('%s', span))
  ERROR 42P17
CREATE INDEX ON setting_dependent (to_jsonb(at))
  ERROR 42P17
CREATE INDEX ON setting_dependent (jsonb_build_array(at))
  ERROR 42P17
CREATE INDEX ON setting_dependent (array_to_string(ARRAY[at], ''))
  ERROR 42P17
CREATE INDEX ON setting_dependent (quote_literal(at))
  ERROR 42P17
CREATE INDEX ON setting_dependent ((at + span))
  ERROR 42P17
CREATE INDEX ON setting_dependent (extract(hour FROM at))
  ERROR 42P17
CREATE INDEX ON setting_dependent (date_trunc('day', at))
  ERROR 42P17
CREATE INDEX ON setting_dependent (to_char(at, 'HH'))
  ERROR 42P17
CREATE INDEX ON setting_dependent ((at > '2026-06-01'::date))
  ERROR 42P17
-- A view that reads ungrouped columns depends on the primary key.
CREATE TABLE route (id int PRIMARY KEY, name text); CREATE VIEW route_size AS SELECT name, count(*) FROM route GROUP BY id
ALTER TABLE route DROP CONSTRAINT route_pkey
  ERROR 2BP01
ALTER TABLE route DROP CONSTRAINT route_pkey CASCADE
SELECT to_regclass('route_size') IS NULL
  t
-- PostgreSQL's pg_dump qualifies the sort keys of VALUES with this name.
CREATE VIEW priority AS VALUES (2), (1) ORDER BY "*VALUES*".column1 LIMIT 1
SELECT * FROM priority
  1
VALUES (1) FOR UPDATE OF "*VALUES*"
  ERROR 0A000
VALUES (1) FOR KEY SHARE OF priority
  ERROR 0A000
VALUES (2) UNION VALUES (1) ORDER BY "*VALUES*".column1
  ERROR 42P01
