-- Routing by range, list and hash, with a partition whose columns are at other positions.
CREATE TABLE event (id int, day date, kind text NOT NULL DEFAULT 'scan', n int CHECK (n < 100), twice int GENERATED ALWAYS AS (n * 2) STORED, PRIMARY KEY (id, day, kind)) PARTITION BY RANGE (day)
CREATE INDEX ON event (n)
CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (MINVALUE) TO ('2026-02-01')
CREATE TABLE event_2 (junk int, twice int GENERATED ALWAYS AS (n * 2) STORED, n int CONSTRAINT event_n_check CHECK (n < 100), kind text NOT NULL, day date NOT NULL, id int NOT NULL)
ALTER TABLE event_2 DROP junk
INSERT INTO event_2 (id, day, kind, n) VALUES (20, '2026-02-02', 'old', 20)
  INSERT 0 1
ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM ('2026-02-01') TO ('2026-03-01')
CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM ('2026-03-01') TO ('2026-04-01') PARTITION BY LIST (kind)
CREATE TABLE event_3_scan PARTITION OF event_3 (n DEFAULT 7, CHECK (n <> 13)) FOR VALUES IN ('scan', 'load')
CREATE TABLE event_3_other PARTITION OF event_3 DEFAULT
INSERT INTO event (id, day, n) VALUES (1, '2026-01-31', 1), (2, '2026-02-01', 2), (3, '2026-03-01', 3) RETURNING tableoid::regclass, *
  event_1|1|2026-01-31|scan|1|2
  event_2|2|2026-02-01|scan|2|4
  event_3_scan|3|2026-03-01|scan|3|6
  INSERT 0 3
INSERT INTO event VALUES (4, '2026-03-31', 'lost', 4) RETURNING tableoid::regclass
  event_3_other
  INSERT 0 1
INSERT INTO event (id, day) VALUES (5, '2026-04-01')
  ERROR 23514
INSERT INTO event (id, day) VALUES (2, '2026-02-01')
  ERROR 23505
INSERT INTO event (id, day, n) VALUES (5, '2026-03-02', 13)
  ERROR 23514
INSERT INTO event_1 (id, day) VALUES (5, '2026-02-01')
  ERROR 23514
INSERT INTO event_3 (id, day) VALUES (5, '2026-02-01')
  ERROR 23514
INSERT INTO event_3_other (id, day) VALUES (5, '2026-03-02')
  ERROR 23514
INSERT INTO event_3_scan (id, day) VALUES (5, '2026-03-02') RETURNING n
  7
  INSERT 0 1
SELECT tableoid::regclass, * FROM event ORDER BY id
  event_1|1|2026-01-31|scan|1|2
  event_2|2|2026-02-01|scan|2|4
  event_3_scan|3|2026-03-01|scan|3|6
  event_3_other|4|2026-03-31|lost|4|8
  event_3_scan|5|2026-03-02|scan|7|14
  event_2|20|2026-02-02|old|20|40
SELECT count(*) FROM ONLY event
  0
CREATE VIEW no_event AS SELECT id FROM ONLY event
SELECT count(*) FROM no_event
  0
SELECT id FROM event ORDER BY day DESC, id LIMIT 3
  4
  5
  3
SELECT id FROM event ORDER BY n DESC LIMIT 2
  20
  5
SELECT id FROM event WHERE n = 20
  20
SELECT id FROM event WHERE day >= '2026-02-01' AND day < '2026-03-02' ORDER BY id
  2
  3
  20
SELECT id FROM event WHERE day = '2026-03-31' OR day < '2026-02-01' ORDER BY id
  1
  4
SELECT id FROM event WHERE day IN ('2026-02-02', '2027-01-01') FOR UPDATE
  20
SELECT id, n FROM event WHERE n > 2 ORDER BY n LIMIT 3 FOR UPDATE SKIP LOCKED
  3|3
  4|4
  5|7
SELECT e.id FROM (VALUES (date '2026-02-02'), ('2026-03-31')) v (day) JOIN event e USING (day) ORDER BY 1
  4
  20
SELECT tableoid::regclass::text, count(*), min(day), max(n) FROM event GROUP BY 1 ORDER BY 1
  event_1|1|2026-01-31|1
  event_2|2|2026-02-01|20
  event_3_other|1|2026-03-31|4
  event_3_scan|2|2026-03-01|7
-- Updates within a partition, and moves.
UPDATE event SET n = n + 1 WHERE id = 2 RETURNING tableoid::regclass, *
  event_2|2|2026-02-01|scan|3|6
  UPDATE 1
UPDATE event SET day = day + 1 WHERE id IN (1, 20) RETURNING id, tableoid::regclass, day, twice
  1|event_2|2026-02-01|2
  20|event_2|2026-02-03|40
  UPDATE 2
UPDATE event SET day = '2026-03-09', kind = 'lost', n = 50 WHERE id = 2 RETURNING tableoid::regclass, *
  event_3_other|2|2026-03-09|lost|50|100
  UPDATE 1
UPDATE event SET day = '2026-05-01' WHERE id = 2
  ERROR 23514
UPDATE event_3 SET kind = 'load' WHERE id = 2 RETURNING tableoid::regclass
  event_3_scan
  UPDATE 1
UPDATE event_3 SET day = '2026-01-01' WHERE id = 2
  ERROR 23514
UPDATE event_3_scan SET kind = 'lost' WHERE id = 2
  ERROR 23514
UPDATE ONLY event SET n = 0
  UPDATE 0
SELECT tableoid::regclass, * FROM event WHERE n IN (1, 50) ORDER BY id
  event_2|1|2026-02-01|scan|1|2
  event_3_scan|2|2026-03-09|load|50|100
INSERT INTO event VALUES (20, '2026-02-03', 'old', 5), (21, '2026-01-01', 'new', 6) ON CONFLICT (id, day, kind) DO UPDATE SET n = event.n + excluded.n RETURNING tableoid::regclass, *
  event_2|20|2026-02-03|old|25|50
  event_1|21|2026-01-01|new|6|12
  INSERT 0 2
INSERT INTO event VALUES (20, '2026-02-03', 'old', 5) ON CONFLICT (id, day, kind) DO UPDATE SET day = '2026-01-01'
  ERROR 0A000
INSERT INTO event VALUES (20, '2026-02-03', 'old', 5) ON CONFLICT DO NOTHING
  INSERT 0 0
MERGE INTO event USING (VALUES (20), (21), (22)) v (id) ON event.id = v.id WHEN MATCHED AND v.id = 20 THEN UPDATE SET day = '2026-03-20' WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, day) VALUES (v.id, '2026-02-22')
  MERGE 3
DELETE FROM event WHERE id IN (1, 3) RETURNING tableoid::regclass, id, n
  event_2|1|1
  event_3_scan|3|3
  DELETE 2
SELECT tableoid::regclass, * FROM event ORDER BY id
  event_3_scan|2|2026-03-09|load|50|100
  event_3_other|4|2026-03-31|lost|4|8
  event_3_scan|5|2026-03-02|scan|7|14
  event_3_other|20|2026-03-20|old|25|50
  event_2|22|2026-02-22|scan|NULL|NULL
-- A null is in no range, even where it sorts within one.
CREATE TABLE grid (a int, b int) PARTITION BY RANGE (a, b)
CREATE TABLE grid_1 PARTITION OF grid FOR VALUES FROM (1, MINVALUE) TO (3, 5)
CREATE TABLE grid_2 PARTITION OF grid FOR VALUES FROM (3, 5) TO (MAXVALUE, MAXVALUE)
CREATE TABLE grid_other PARTITION OF grid DEFAULT
INSERT INTO grid VALUES (0, 0), (1, -9), (2, NULL), (3, 4), (3, 5), (NULL, 1), (9, 9) RETURNING tableoid::regclass
  grid_other
  grid_1
  grid_other
  grid_1
  grid_2
  grid_other
  grid_2
  INSERT 0 7
SELECT * FROM grid WHERE a = 2
  2|NULL
SELECT * FROM grid WHERE a IS NULL
  NULL|1
SELECT * FROM grid WHERE a = 3 AND b >= 5
  3|5
SELECT * FROM grid WHERE a > 1 ORDER BY a, b
  2|NULL
  3|4
  3|5
  9|9
CREATE TABLE word (w text) PARTITION BY LIST (lower(w))
CREATE TABLE word_a PARTITION OF word FOR VALUES IN ('a', NULL)
CREATE TABLE word_other PARTITION OF word DEFAULT
INSERT INTO word VALUES ('A'), (NULL), ('ab'), ('') RETURNING tableoid::regclass
  word_a
  word_a
  word_other
  word_other
  INSERT 0 4
SELECT w FROM word WHERE lower(w) IS NULL
  NULL
SELECT w FROM word WHERE lower(w) >= 'a' ORDER BY 1
  A
  ab
ALTER TABLE word RENAME w TO spelling
INSERT INTO word VALUES ('a') RETURNING tableoid::regclass
  word_a
  INSERT 0 1
-- Hash partitions have the rows that they have in PostgreSQL.
CREATE TABLE h (i bigint, t text, u uuid, d date, s timestamptz, n numeric, b bool, c char(5)) PARTITION BY HASH (i, t, u, d, s, n, b, c)
CREATE TABLE h0 PARTITION OF h FOR VALUES WITH (MODULUS 3, REMAINDER 0)
CREATE TABLE h1 PARTITION OF h FOR VALUES WITH (MODULUS 3, REMAINDER 1)
CREATE TABLE h2 PARTITION OF h FOR VALUES WITH (MODULUS 6, REMAINDER 2)
CREATE TABLE h5 PARTITION OF h FOR VALUES WITH (REMAINDER 5, MODULUS 6)
INSERT INTO h (i) SELECT (g - 10) * 1000000007::bigint FROM generate_series(1, 20) g
  INSERT 0 20
INSERT INTO h (t) SELECT repeat('xé', g / 3) || repeat('y', g % 3) FROM generate_series(0, 40) g
  INSERT 0 41
INSERT INTO h (u, b) SELECT md5(g::text)::uuid, g % 2 = 0 FROM generate_series(1, 20) g
  INSERT 0 20
INSERT INTO h (d, s) SELECT date '1999-12-20' + g, timestamptz '2026-01-01 00:00+00' + g * interval '1 hour' FROM generate_series(1, 20) g
  INSERT 0 20
INSERT INTO h (n) SELECT (g - 5) * 10.0 ^ (g - 9) FROM generate_series(1, 20) g UNION ALL VALUES ('NaN'::numeric), (10000), (1.50)
  INSERT 0 23
INSERT INTO h (c) SELECT g::text FROM generate_series(1, 20) g
  INSERT 0 20
SELECT tableoid::regclass::text, count(*), md5(string_agg(concat(i, t, u, d, round(n, 9), c), ',' ORDER BY i, t, u, d, n, c)) FROM h GROUP BY 1 ORDER BY 1
  h0|52|7e9ea7c4cd3e3db5c8847d4449dc0d94
  h1|43|8446801f4bf6d36c9bb93efde47aa58c
  h2|25|f55d3d601e0d4d4e7fe11680b335467d
  h5|24|b6ae172ae01c654f53c73ccbcec6f107
-- Only the table that a statement names needs privileges.
CREATE ROLE clerk
GRANT SELECT, INSERT ON word TO clerk
SET ROLE clerk
INSERT INTO word VALUES ('b') RETURNING spelling
  b
  INSERT 0 1
SELECT count(*) FROM word_other
  ERROR 42501
