CREATE EXTENSION btree_gist
CREATE TABLE booking (id int PRIMARY KEY, during int4range, room int, is_cancelled bool DEFAULT false, EXCLUDE USING gist (during WITH &&, room WITH =) WHERE (NOT is_cancelled))
INSERT INTO booking VALUES (1, '[10,20)', 1), (2, '[20,30)', 1), (3, '[10,20)', 2), (4, 'empty', 1), (5, 'empty', 1), (6, NULL, 1), (7, '[10,20)', NULL), (8, '[10,20)', NULL), (9, '[100,)', 1), (10, '(,0)', 1)
  INSERT 0 10
INSERT INTO booking VALUES (20, '[19,20)', 1)
  ERROR 23P01
INSERT INTO booking VALUES (20, '[0,100)', 1)
  ERROR 23P01
INSERT INTO booking VALUES (20, '[500,600)', 1)
  ERROR 23P01
INSERT INTO booking VALUES (20, '[-5,-4)', 1)
  ERROR 23P01
INSERT INTO booking VALUES (20, '(,)', 2)
  ERROR 23P01
INSERT INTO booking VALUES (20, '[40,50)', 1), (21, '[45,46)', 1)
  ERROR 23P01
INSERT INTO booking VALUES (20, '[10,20)', 1, true)
  INSERT 0 1
UPDATE booking SET is_cancelled = false WHERE id = 20
  ERROR 23P01
UPDATE booking SET during = '[5,19)' WHERE id = 1
  UPDATE 1
UPDATE booking SET id = 11 WHERE id = 1
  UPDATE 1
UPDATE booking SET room = 1 WHERE id = 3
  ERROR 23P01
INSERT INTO booking SELECT 30 + n, int4range(n * 5, n * 5 + 8), 1 FROM generate_series(0, 22) n ON CONFLICT DO NOTHING RETURNING during
  [30,38)
  [40,48)
  [50,58)
  [60,68)
  [70,78)
  [80,88)
  [90,98)
  INSERT 0 7
INSERT INTO booking VALUES (70, '[20,21)', 1) ON CONFLICT ON CONSTRAINT booking_during_room_excl DO NOTHING
  INSERT 0 0
INSERT INTO booking VALUES (70, '[20,21)', 1) ON CONFLICT ON CONSTRAINT booking_during_room_excl DO UPDATE SET room = 2
  ERROR 42809
INSERT INTO booking VALUES (70, '[20,21)', 1) ON CONFLICT (id) DO NOTHING
  ERROR 23P01
SELECT id FROM booking WHERE room = 2 AND NOT is_cancelled
  3
SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'booking'::regclass ORDER BY 1
  booking_during_room_excl|x|EXCLUDE USING gist (during WITH &&, room WITH =) WHERE ((NOT is_cancelled))
  booking_pkey|p|PRIMARY KEY (id)
ALTER TABLE booking ADD EXCLUDE USING gist (during WITH &&)
  ERROR 23P01
ALTER TABLE booking ALTER COLUMN room TYPE bigint USING 1
  ERROR 23P01
ALTER TABLE booking ALTER COLUMN room TYPE text
CREATE TABLE copied (LIKE booking INCLUDING ALL)
INSERT INTO copied VALUES (1, '[1,3)', 'a'), (2, '[2,4)', 'a')
  ERROR 23P01
DROP INDEX booking_during_room_excl
  ERROR 2BP01
ALTER TABLE booking DROP CONSTRAINT booking_during_room_excl
INSERT INTO booking VALUES (70, '[20,21)', '1')
  INSERT 0 1
-- Other operators and expressions
CREATE TABLE cage (cage int, species text, EXCLUDE USING gist (cage WITH =, species WITH <>))
INSERT INTO cage VALUES (1, 'a'), (1, 'a'), (2, 'b'), (1, NULL)
  INSERT 0 4
INSERT INTO cage VALUES (1, 'b')
  ERROR 23P01
CREATE TABLE rate (valid_from date, valid_to date, code text, CONSTRAINT one_code EXCLUDE (lower(code) WITH =), EXCLUDE USING gist (daterange(valid_from, valid_to, '[]') WITH &&))
INSERT INTO rate VALUES ('2027-01-01', '2027-01-31', 'a'), ('2027-02-01', NULL, 'b')
  INSERT 0 2
INSERT INTO rate VALUES ('2026-01-01', '2027-01-01', 'c')
  ERROR 23P01
INSERT INTO rate VALUES ('2026-01-01', '2026-01-01', 'A')
  ERROR 23P01
CREATE TABLE shift (hours int4multirange, EXCLUDE USING gist (hours WITH &&))
INSERT INTO shift VALUES ('{[1,2),[9,10)}'), ('{[3,4)}'), ('{[5,6)}')
  INSERT 0 3
INSERT INTO shift VALUES ('{[8,12)}')
  ERROR 23P01
CREATE TABLE bad (r int4range, EXCLUDE USING gist (r WITH <<))
  ERROR 42809
CREATE TABLE bad (r int4range, EXCLUDE (r WITH &&))
  ERROR 42809
CREATE TABLE bad (r int4range, EXCLUDE USING gin (r WITH &&))
  ERROR 0A000
-- Deferred checks
CREATE TABLE slot (id int, during int4range, EXCLUDE USING gist (during WITH &&) DEFERRABLE)
INSERT INTO slot SELECT n, int4range(n, n + 1) FROM generate_series(1, 5) n
  INSERT 0 5
UPDATE slot SET during = int4range(lower(during) + 1, upper(during) + 1)
  UPDATE 5
UPDATE slot SET during = '[2,4)' WHERE id = 1
  ERROR 23P01
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO slot VALUES (6, '[0,100)')
  INSERT 0 1
DELETE FROM slot WHERE id = 6
  DELETE 1
COMMIT
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO slot VALUES (6, '[10,100)'), (7, '[20,21)'), (8, '[30,31)')
  INSERT 0 3
DELETE FROM slot WHERE id = 7
  DELETE 1
COMMIT
  ERROR 23P01
SELECT count(*) FROM slot
  5
