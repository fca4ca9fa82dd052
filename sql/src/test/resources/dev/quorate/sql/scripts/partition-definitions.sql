CREATE TABLE p (a int, b text) PARTITION BY LIST (a, b)
  ERROR 42P17
CREATE TABLE p (a int, b text UNIQUE) PARTITION BY RANGE (a)
  ERROR 0A000
CREATE TABLE p (a int, b text) PARTITION BY RANGE (c)
  ERROR 42703
CREATE TABLE p (a int, b text) PARTITION BY RANGE ((random()))
  ERROR 42P17
CREATE TABLE p (a int, b text, c serial) PARTITION BY RANGE (a)
CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (-5) TO (10)
CREATE TABLE x PARTITION OF p FOR VALUES FROM (9) TO (20)
  ERROR 42P17
CREATE TABLE x PARTITION OF p FOR VALUES FROM (MINVALUE) TO (MAXVALUE)
  ERROR 42P17
CREATE TABLE x PARTITION OF p FOR VALUES FROM (20) TO (20)
  ERROR 42P17
CREATE TABLE x PARTITION OF p FOR VALUES IN (20)
  ERROR 42P16
CREATE TABLE x PARTITION OF p FOR VALUES FROM (NULL) TO (20)
  ERROR 42P17
CREATE TABLE x PARTITION OF p1 FOR VALUES FROM (1) TO (2)
  ERROR 42P17
CREATE TABLE pd PARTITION OF p DEFAULT
CREATE TABLE x PARTITION OF p DEFAULT
  ERROR 42P17
INSERT INTO p VALUES (1, 'one'), (25, 'late')
  INSERT 0 2
CREATE TABLE x PARTITION OF p FOR VALUES FROM (20) TO (30)
  ERROR 23514
CREATE TABLE p2 (c int NOT NULL, b text, a int) PARTITION BY LIST (b)
CREATE TABLE p2x PARTITION OF p2 FOR VALUES IN ('x', 'it''s')
INSERT INTO p2 VALUES (0, 'x', 20)
  INSERT 0 1
ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)
  ERROR 23514
UPDATE p2 SET a = 19
  UPDATE 1
ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)
ALTER TABLE p2 ATTACH PARTITION p FOR VALUES IN ('y')
  ERROR 42P07
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname ~ '^p[0-9d]?x?$' ORDER BY 1
  p|p|f|NULL|RANGE (a)
  p1|r|t|FOR VALUES FROM ('-5') TO (10)|NULL
  p2|p|t|FOR VALUES FROM (10) TO (20)|LIST (b)
  p2x|r|t|FOR VALUES IN ('x', 'it''s')|NULL
  pd|r|t|DEFAULT|NULL
SELECT * FROM pg_partition_tree('p') ORDER BY level, relid::text
  p|NULL|f|0
  p1|p|t|1
  p2|p|f|1
  pd|p|t|1
  p2x|p2|t|2
SELECT pg_partition_root('p2x'), ARRAY(SELECT relid::text FROM pg_partition_ancestors('p2x')), pg_get_partition_constraintdef('p2'::regclass) LIKE '%a >= 10%'
  p|{p2x,p2,p}|t
-- Columns, constraints and indexes reach every level.
ALTER TABLE p ADD d int NOT NULL DEFAULT 4 CHECK (d > 0), ADD e text
ALTER TABLE p ALTER d TYPE numeric USING d + 0.5, ALTER e SET DEFAULT 'e'
ALTER TABLE p RENAME e TO f
ALTER TABLE p ALTER f SET NOT NULL
  ERROR 23502
INSERT INTO p2x (a, b, c) VALUES (11, 'x', 9) RETURNING *
  9|x|11|4|e
  INSERT 0 1
INSERT INTO p2x (a, b, c, d) VALUES (11, 'x', 9, 0)
  ERROR 23514
SELECT * FROM p ORDER BY a
  1|one|1|4.5|NULL
  11|x|9|4|e
  19|x|0|4.5|NULL
  25|late|2|4.5|NULL
ALTER TABLE p1 ADD g int
  ERROR 42809
ALTER TABLE p1 DROP f
  ERROR 42P16
ALTER TABLE p1 DROP CONSTRAINT p_d_check
  ERROR 42P16
ALTER TABLE p1 ALTER d DROP NOT NULL
  ERROR 42P16
ALTER TABLE ONLY p ADD g int
  ERROR 42P16
ALTER TABLE p DROP a
  ERROR 42P16
ALTER TABLE p DROP b
  ERROR 42P16
ALTER TABLE p ADD PRIMARY KEY (a)
  ERROR 0A000
ALTER TABLE p ADD PRIMARY KEY (a, b)
INSERT INTO p VALUES (19, 'x')
  ERROR 23505
CREATE INDEX p_f ON p (lower(f)) WHERE d > 1
DROP INDEX p1_lower_idx
  ERROR 2BP01
CREATE INDEX p_d ON ONLY p (d)
CREATE INDEX p1_d ON p1 (d)
CREATE INDEX p2_d ON p2 (d)
CREATE INDEX pd_c ON pd (c)
CREATE INDEX pd_d ON pd (d)
ALTER INDEX p_d ATTACH PARTITION pd_c
  ERROR 42P17
ALTER INDEX p_d ATTACH PARTITION p1_d
ALTER INDEX p_d ATTACH PARTITION p2_d
SELECT indisvalid FROM pg_index WHERE indexrelid = 'p_d'::regclass
  f
ALTER INDEX p_d ATTACH PARTITION pd_d
SELECT indisvalid, pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid = 'p_d'::regclass
  t|CREATE INDEX p_d ON ONLY public.p USING btree (d)
SELECT inhparent::regclass::text, inhrelid::regclass::text FROM pg_inherits ORDER BY 1, 2
  p|p1
  p|p2
  p|pd
  p2|p2x
  p2_d|p2x_d_idx
  p2_lower_idx|p2x_lower_idx
  p2_pkey|p2x_pkey
  p_d|p1_d
  p_d|p2_d
  p_d|pd_d
  p_f|p1_lower_idx
  p_f|p2_lower_idx
  p_f|pd_lower_idx
  p_pkey|p1_pkey
  p_pkey|p2_pkey
  p_pkey|pd_pkey
REINDEX TABLE p
ALTER TABLE p DROP f, DROP CONSTRAINT p_d_check
DROP INDEX p_d
SELECT indexname FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1
  p1_pkey
  p2_pkey
  p2x_pkey
  p_pkey
  pd_c
  pd_pkey
ALTER TABLE p DETACH PARTITION p2
ALTER TABLE p DETACH PARTITION p2
  ERROR 42P01
INSERT INTO p2 (a, b, c, d) VALUES (99, 'x', 1, -1)
  INSERT 0 1
ANALYZE p
SELECT reltuples FROM pg_class WHERE relname = 'p'
  2
TRUNCATE ONLY p
  ERROR 42809
TRUNCATE p
SELECT (SELECT count(*) FROM p1), (SELECT count(*) FROM p2)
  0|3
DROP TABLE p
SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1
  p2
  p2x
-- Foreign keys from and to partitioned tables.
CREATE TABLE shipment (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)
CREATE TABLE shipment_1 PARTITION OF shipment FOR VALUES FROM (0) TO (10)
CREATE TABLE shipment_2 (note text, id int NOT NULL)
ALTER TABLE shipment ATTACH PARTITION shipment_2 FOR VALUES FROM (10) TO (20)
CREATE TABLE scan (day int, shipment_id int CONSTRAINT scanned REFERENCES shipment ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE) PARTITION BY LIST (day)
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1)
CREATE TABLE scan_2 (shipment_id int, day int)
INSERT INTO scan_2 VALUES (11, 2)
  INSERT 0 1
ALTER TABLE scan ATTACH PARTITION scan_2 FOR VALUES IN (2)
  ERROR 23503
INSERT INTO shipment VALUES (1), (11), (12)
  INSERT 0 3
ALTER TABLE scan ATTACH PARTITION scan_2 FOR VALUES IN (2)
CREATE TABLE claim (shipment_id bigint REFERENCES shipment)
INSERT INTO scan VALUES (1, 1), (2, 1), (1, 12)
  INSERT 0 3
INSERT INTO scan VALUES (2, 2)
  ERROR 23503
INSERT INTO scan VALUES (2, 99)
  ERROR 23503
INSERT INTO claim VALUES (12)
  INSERT 0 1
UPDATE shipment SET id = 13 WHERE id = 1
  UPDATE 1
UPDATE shipment SET id = 2 WHERE id = 12
  ERROR 23503
DELETE FROM shipment_2 WHERE id = 12
  ERROR 23503
DELETE FROM shipment_2 WHERE id = 11
  DELETE 1
SELECT * FROM scan ORDER BY 1, 2
  1|12
  1|13
  2|13
BEGIN
SET CONSTRAINTS scanned DEFERRED
INSERT INTO scan VALUES (2, 5)
  INSERT 0 1
INSERT INTO shipment VALUES (5)
  INSERT 0 1
COMMIT
ALTER TABLE shipment DETACH PARTITION shipment_2
  ERROR 23503
DROP TABLE shipment_2
  ERROR 2BP01
TRUNCATE shipment_1
  ERROR 0A000
DROP TABLE scan_2
ALTER TABLE shipment DETACH PARTITION shipment_1
INSERT INTO scan VALUES (1, 5)
  ERROR 23503
ALTER TABLE scan DROP CONSTRAINT scanned
INSERT INTO scan VALUES (1, 5)
  INSERT 0 1
-- A cascade moves a row whose partition key it changes.
CREATE TABLE tenant (id int PRIMARY KEY)
CREATE TABLE account (tenant_id int REFERENCES tenant ON UPDATE CASCADE ON DELETE SET NULL, n int) PARTITION BY LIST (tenant_id)
CREATE TABLE account_1 PARTITION OF account FOR VALUES IN (1)
CREATE TABLE account_2 (n int, tenant_id int)
ALTER TABLE account ATTACH PARTITION account_2 FOR VALUES IN (2)
CREATE TABLE account_other PARTITION OF account DEFAULT
INSERT INTO tenant VALUES (1)
  INSERT 0 1
INSERT INTO account VALUES (1, 1), (1, 2)
  INSERT 0 2
UPDATE tenant SET id = 2
  UPDATE 1
SELECT tableoid::regclass, * FROM account ORDER BY n
  account_2|2|1
  account_2|2|2
