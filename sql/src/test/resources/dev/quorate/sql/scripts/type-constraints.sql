-- Domains and exclusion constraints hold on every path that makes or writes a value
CREATE DOMAIN positive AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0)
CREATE TYPE pair AS (a positive, b text)
CREATE TABLE t (id int PRIMARY KEY, p positive, c pair, r int4range, tags int[], j jsonb, EXCLUDE USING gist (r WITH &&))
CREATE INDEX ON t USING gin (tags)
CREATE INDEX ON t USING gin (j)
INSERT INTO t VALUES (1, 1, (1,'a'), '[1,3)', '{1,2}', '{"a":1}'), (2, 2, (2,'b'), '[3,5)', '{2}', '{"a":1.0}')
  INSERT 0 2
MERGE INTO t USING (VALUES (1)) v(i) ON id = i WHEN MATCHED THEN UPDATE SET p = 0
  ERROR 23514
MERGE INTO t USING (VALUES (1)) v(i) ON id = i WHEN MATCHED THEN UPDATE SET c.a = 0
  ERROR 23514
MERGE INTO t USING (VALUES (1)) v(i) ON id = i WHEN MATCHED THEN UPDATE SET r = '[1,4)'
  ERROR 23P01
MERGE INTO t USING (VALUES (9)) v(i) ON id = i WHEN NOT MATCHED THEN INSERT (id, r) VALUES (9, '[1,4)')
  ERROR 23P01
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET p = excluded.p - 1
  ERROR 23514
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET r = '[1,9)'
  ERROR 23P01
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET c.b = 'z' RETURNING c
  (1,z)
  INSERT 0 1
CREATE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.id = 10 THEN NEW.p := 0; ELSIF NEW.id = 11 THEN NEW.r := '[1,2)'; ELSIF NEW.id = 12 THEN NEW.c := ROW(0, 'x'); ELSE NEW.tags := '{77}'; END IF; RETURN NEW; END$$
CREATE TRIGGER change_row BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION change_row()
INSERT INTO t (id) VALUES (10)
  ERROR 23514
INSERT INTO t (id) VALUES (11)
  ERROR 23P01
INSERT INTO t (id) VALUES (12)
  ERROR 23514
INSERT INTO t (id) VALUES (13)
  INSERT 0 1
SELECT id FROM t WHERE tags @> '{77}'
  13
DROP TRIGGER change_row ON t
DO $$DECLARE x positive; BEGIN END$$
  ERROR 23502
DO $$DECLARE x pair; BEGIN x := ROW(1,'a'); x.a := 0; END$$
  ERROR 23514
DO $$DECLARE x pair; BEGIN SELECT 0, 'a' INTO x; END$$
  ERROR 23514
DO $$DECLARE x positive[]; BEGIN x[1] := 0; END$$
  ERROR 23514
DO $$DECLARE x int[] := '{1,2,3}'; BEGIN x[1:2] := '{5,6}'; ASSERT x = '{5,6,3}'; END$$
CREATE FUNCTION list_pairs() RETURNS SETOF pair LANGUAGE sql AS $$SELECT 0, 'a'$$
SELECT * FROM list_pairs()
  ERROR 23514
CREATE FUNCTION get_pair() RETURNS pair LANGUAGE plpgsql AS $$BEGIN RETURN ROW(0, 'a'::text); END$$
SELECT get_pair()
  ERROR 42804
CREATE FUNCTION get_output(OUT x positive) LANGUAGE plpgsql AS $$BEGIN x := 2; END$$
SELECT get_output()
  2
CREATE FUNCTION get_default(x positive DEFAULT 0) RETURNS int LANGUAGE sql AS 'SELECT x'
SELECT get_default()
  ERROR 23514
SELECT get_default(NULL)
  ERROR 23502
CREATE TABLE child (id int, p positive REFERENCES t ON DELETE SET NULL)
INSERT INTO child VALUES (1, 13)
  INSERT 0 1
DELETE FROM t WHERE id = 13
  ERROR 23502
ALTER TABLE child ADD q positive DEFAULT 0
  ERROR 23514
ALTER TABLE child ADD q positive DEFAULT NULL
  ERROR 23502
ALTER TABLE child ADD g positive GENERATED ALWAYS AS (id - 1) STORED
  ERROR 23514
ALTER TABLE child ALTER id TYPE positive USING id - 1
  ERROR 23514
SELECT * FROM jsonb_to_record('{"a":0}') x(a positive)
  ERROR 23514
SELECT * FROM jsonb_to_recordset('[{}]') x(a positive)
  ERROR 23502
SELECT * FROM jsonb_populate_recordset(NULL::pair, '[{"a":0}]')
  ERROR 23514
SELECT * FROM t WHERE j @> '{"a":1.00}' ORDER BY id
  1|1|(1,z)|[1,3)|{1,2}|{"a": 1}
  2|2|(2,b)|[3,5)|{2}|{"a": 1.0}
SELECT array_agg(t.c ORDER BY c DESC), min(p), sum(p), count(DISTINCT c) FROM t
  {NULL,"(2,b)","(1,z)"}|1|4|2
SELECT to_jsonb(t) FROM t WHERE id = 1
  {"c": {"a": 1, "b": "z"}, "j": {"a": 1}, "p": 1, "r": "[1,3)", "id": 1, "tags": [1, 2]}
SELECT pg_typeof(coalesce(p, p)), pg_typeof(coalesce(p, 1)), pg_typeof(p + 1), pg_typeof(ARRAY[p]) FROM t LIMIT 1
  positive|integer|integer|positive[]
CREATE TABLE t2 (LIKE t INCLUDING ALL)
INSERT INTO t2 (id, r) VALUES (1, '[1,3)'), (2, '[2,4)')
  ERROR 23P01
CREATE TABLE t3 AS SELECT p, c FROM t
  SELECT 3
INSERT INTO t3 (p) VALUES (0)
  ERROR 23514
SELECT int4multirange(VARIADIC ARRAY[int4range(1,2)])
  {[1,2)}
SELECT t.id FROM t JOIN t u ON t.r -|- u.r ORDER BY 1
  1
  2
SELECT row_to_json(r) FROM (SELECT (c).* FROM t WHERE id = 1) r
  {"a":1,"b":"z"}
CREATE MATERIALIZED VIEW m AS SELECT id FROM t
  SELECT 3
CREATE TRIGGER change_row BEFORE INSERT ON m FOR EACH ROW EXECUTE FUNCTION change_row()
  ERROR 42809
TRUNCATE m
  ERROR 42809
DO $$BEGIN REFRESH MATERIALIZED VIEW m; END$$
CREATE FUNCTION refresh_view() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN REFRESH MATERIALIZED VIEW m; RETURN NULL; END$$
CREATE TRIGGER refresh_view AFTER INSERT ON t EXECUTE FUNCTION refresh_view()
INSERT INTO t (id) VALUES (50)
  INSERT 0 1
SELECT count(*) FROM m
  4
CREATE TYPE positive_range AS RANGE (subtype = positive)
SELECT '[0,2)'::positive_range
  ERROR 23514
SELECT positive_range(1, 2), lower('[1,2)'::positive_range)
  [1,2)|1
ALTER DOMAIN positive ADD CHECK (VALUE < 100)
  ERROR 0A000
CREATE TABLE part (id int, r int4range, tags int[]) PARTITION BY RANGE (id)
ALTER TABLE part ADD EXCLUDE USING gist (r WITH &&)
  ERROR 0A000
