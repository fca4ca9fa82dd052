-- The WHERE clause of a conflict target selects the indexes whose predicates it implies.
CREATE TABLE booking (email text, seat int, is_active bool, status text, price int)
CREATE UNIQUE INDEX ON booking (email) WHERE is_active
CREATE UNIQUE INDEX ON booking (seat) WHERE status IN ('held', 'paid')
CREATE UNIQUE INDEX ON booking (price) WHERE price > 0 AND is_active = false
INSERT INTO booking VALUES ('a', 1, true, 'held')
  INSERT 0 1
INSERT INTO booking VALUES ('a', 2, true, 'held') ON CONFLICT (email) WHERE is_active = true DO NOTHING
  INSERT 0 0
INSERT INTO booking VALUES ('a', 2, true, 'held') ON CONFLICT (email) WHERE is_active = false DO NOTHING
  ERROR 42P10
INSERT INTO booking VALUES ('b', 1, true, 'held') ON CONFLICT (seat) WHERE status = 'held' DO NOTHING
  INSERT 0 0
INSERT INTO booking VALUES ('b', 1, true, 'held') ON CONFLICT (seat) WHERE status IN ('paid', 'held') DO NOTHING
  INSERT 0 0
INSERT INTO booking VALUES ('b', 1, true, 'held') ON CONFLICT (seat) WHERE status IN ('paid', 'open') DO NOTHING
  ERROR 42P10
INSERT INTO booking (price) VALUES (1) ON CONFLICT (price) WHERE NOT is_active AND 1 <= price DO NOTHING
  INSERT 0 1
INSERT INTO booking (price) VALUES (1) ON CONFLICT (price) WHERE NOT is_active AND price >= 0 DO NOTHING
  ERROR 42P10
-- It is read with the session's time zone and search path.
CREATE SCHEMA depot
SET search_path = depot
SET TimeZone = 'Asia/Tokyo'
CREATE TYPE kind AS ENUM ('arrival')
CREATE TABLE scan (id int, scanned_at timestamptz, kind kind)
CREATE UNIQUE INDEX ON scan (id) WHERE scanned_at <= '2026-01-01' AND kind = 'arrival'::kind
INSERT INTO scan VALUES (1) ON CONFLICT (id) WHERE scanned_at <= '2026-01-01' AND kind = 'arrival' DO NOTHING
  INSERT 0 1
INSERT INTO scan VALUES (1) ON CONFLICT (id) WHERE scanned_at <= '2025-01-01' AND kind = 'arrival'::kind DO NOTHING
  INSERT 0 1
