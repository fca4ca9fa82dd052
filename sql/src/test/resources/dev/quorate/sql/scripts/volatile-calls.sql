-- Each occurrence of a volatile call runs as often as in PostgreSQL, and in the same order.
CREATE SEQUENCE ids MINVALUE 0
CREATE TABLE item (id int PRIMARY KEY, kind int, a bigint, b bigint)
CREATE TABLE ticket (id bigint DEFAULT nextval('ids'), a bigint, b bigint)
INSERT INTO item VALUES (1, 1), (2, 1), (3, 2)
  INSERT 0 3
SELECT nextval('ids')
  0
SELECT DISTINCT nextval('ids'), nextval('ids'), id FROM item ORDER BY 3
  1|2|1
  3|4|2
  5|6|3
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT -nextval('ids') AS a, -nextval('ids') AS b FROM item ORDER BY b
  -5|-6
  -3|-4
  -1|-2
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT nextval('ids'), nextval('ids') FROM item ORDER BY nextval('ids') DESC
  5|6
  3|4
  1|2
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT nextval('ids'), nextval('ids') FROM item GROUP BY 1 ORDER BY 1
  1|1
  2|2
  3|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids'), nextval('ids'), id FROM item GROUP BY 1, 2, 3 ORDER BY 3
  1|2|1
  3|4|2
  5|6|3
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), nextval('ids'), id FROM item GROUP BY 3, 2, 1 ORDER BY 3
  1|2|1
  3|4|2
  5|6|3
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), nextval('ids'), nextval('ids') + 1 FROM item GROUP BY 1 ORDER BY 1
  1|1|2
  2|2|3
  3|3|4
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids'), nextval('ids') FROM item GROUP BY ROLLUP (1, 2) ORDER BY 1, 2
  1|2
  1|NULL
  3|4
  3|NULL
  5|6
  5|NULL
  NULL|NULL
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), nextval('ids') FROM item ORDER BY 1, 2
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), nextval('ids') FROM item ORDER BY 2, 1
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), currval('ids') FROM item ORDER BY 2, 1
  1|1
  2|2
  3|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids'), nextval('ids') FROM item ORDER BY 2
  1|1
  2|2
  3|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT DISTINCT ON (1, 2) nextval('ids'), nextval('ids') FROM item
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT ON (kind) kind, nextval('ids') FROM item ORDER BY kind, id
  1|1
  2|2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT nextval('ids'), nextval('ids') FROM item ORDER BY id DESC
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids') FROM item ORDER BY id OFFSET 1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids') FROM item LIMIT 1 OFFSET 2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids') FROM item ORDER BY id DESC LIMIT 1
  1
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT first_value(nextval('ids')) OVER w, first_value(nextval('ids')) OVER w, last_value(nextval('ids')) OVER w FROM item WINDOW w AS (PARTITION BY id)
  1|2|3
  4|5|6
  7|8|9
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT DISTINCT sum(nextval('ids')) OVER (), max(nextval('ids')) OVER () FROM item ORDER BY max(nextval('ids')) OVER ()
  9|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT count(*) FILTER (WHERE nextval('ids') % 2 = 0) OVER (), count(*) FILTER (WHERE nextval('ids') % 2 = 0) OVER () FROM item
  0|3
  0|3
  0|3
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT -nextval('ids'), rank() OVER (ORDER BY -nextval('ids')), row_number() OVER (ORDER BY -nextval('ids')) FROM item
  -3|1|1
  -2|2|2
  -1|3|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT count(*) OVER (ORDER BY nextval('ids') RANGE 1 PRECEDING) FROM item
  1
  2
  2
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT unnest(ARRAY[nextval('ids')]), unnest(ARRAY[nextval('ids')]) FROM item
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT unnest(ARRAY[nextval('ids')]), unnest(ARRAY[nextval('ids')]) FROM item ORDER BY unnest(ARRAY[nextval('ids')]) DESC
  5|6
  3|4
  1|2
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT sum(nextval('ids')), sum(nextval('ids')) FROM item
  9|12
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT array_agg(nextval('ids') ORDER BY nextval('ids') DESC) FROM item
  {3,2,1}
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY nextval('ids')) FROM item
  2
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT jsonb_object_agg(nextval('ids'), nextval('ids') ORDER BY id) FROM item
  {"1": 2, "3": 4, "5": 6}
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT sum(nextval('ids')) FROM item GROUP BY id ORDER BY sum(nextval('ids'))
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (nextval('ids'), nextval('ids')) < (3, 9) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  4|0
SELECT (nextval('ids'), id) >= (2, 2) FROM item
  f
  t
  t
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids') BETWEEN 2 AND 3 FROM item
  f
  t
  f
SELECT currval('ids'), setval('ids', 0)
  5|0
SELECT nextval('ids') IN (1, 2), nextval('ids') IN (id, kind) FROM item
  t|f
  f|f
  f|f
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT nextval('ids') IN (SELECT id FROM item) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT id FROM item WHERE nextval('ids') IN (SELECT 2 * id FROM item)
  2
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT id FROM item WHERE nextval('ids') + id IN (SELECT 2 * id FROM item)
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT CASE nextval('ids') WHEN 2 THEN 'a' WHEN 3.0 THEN 'b' END, NULLIF(nextval('ids'), 2), coalesce(nextval('ids'), nextval('ids')) FROM item
  NULL|NULL|3
  NULL|5|6
  NULL|8|9
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT a, a FROM (SELECT nextval('ids') AS a FROM item) drawn WHERE a > 1
  2|2
  3|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT count(*) FROM (SELECT nextval('ids') FROM item) drawn
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT * FROM (SELECT id, nextval('ids') FROM item) drawn WHERE id = 2
  2|1
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT * FROM item, (SELECT nextval('ids')) drawn
  1|1|NULL|NULL|1
  2|1|NULL|NULL|1
  3|2|NULL|NULL|1
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT * FROM item, nextval('ids')
  1|1|NULL|NULL|1
  2|1|NULL|NULL|1
  3|2|NULL|NULL|1
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT * FROM item, LATERAL (SELECT kind, nextval('ids')) drawn
  1|1|NULL|NULL|1|1
  2|1|NULL|NULL|1|2
  3|2|NULL|NULL|2|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (SELECT nextval('ids')), (SELECT nextval('ids') + 0 * kind) FROM item
  1|2
  1|3
  1|4
SELECT currval('ids'), setval('ids', 0)
  4|0
SELECT (SELECT sum(v) FROM item i JOIN (SELECT item.kind, nextval('ids') AS v) drawn ON i.id = drawn.kind) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (SELECT sum(v) FROM (VALUES (1), (2)) i (id) LEFT JOIN (SELECT item.kind, nextval('ids') AS v) drawn ON i.id = drawn.kind) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (SELECT sum(v) FROM item i FULL JOIN (SELECT item.kind, nextval('ids') AS v) drawn ON i.id = drawn.kind) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT ARRAY(SELECT (SELECT nextval('ids') + 0 * item.kind) FROM item i) FROM item
  {1,1,1}
  {2,2,2}
  {3,3,3}
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (WITH drawn AS (SELECT kind, nextval('ids') AS v) SELECT v FROM drawn) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (WITH drawn AS (SELECT nextval('ids') AS v) SELECT v + kind FROM drawn) FROM item
  2
  2
  3
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT (WITH drawn AS (SELECT kind, nextval('ids') AS v) SELECT (SELECT v FROM drawn) * 100 + (SELECT max(v) FROM drawn, item)) FROM item
  101
  202
  303
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (WITH drawn AS (SELECT kind, nextval('ids') AS v), copied AS MATERIALIZED (SELECT v FROM drawn) SELECT sum(a.v + b.v) FROM drawn a, copied b) FROM item
  2
  4
  6
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT * FROM item LEFT JOIN LATERAL (WITH drawn AS (SELECT kind, nextval('ids') AS v) SELECT * FROM drawn) d ON v <> 1
  1|1|NULL|NULL|NULL|NULL
  2|1|NULL|NULL|1|2
  3|2|NULL|NULL|2|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT id FROM item WHERE EXISTS (WITH drawn AS (SELECT kind, nextval('ids') AS v) SELECT FROM drawn WHERE v = 2)
  2
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (WITH RECURSIVE drawn (n, v) AS (SELECT kind, nextval('ids') UNION ALL SELECT n + 1, nextval('ids') FROM drawn WHERE n < 2) SELECT sum(v) FROM drawn) FROM item
  3
  7
  5
SELECT currval('ids'), setval('ids', 0)
  5|0
WITH RECURSIVE r (n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, nextval('ids') FROM r WHERE n < 3) SELECT * FROM r
  1|0
  2|1
  3|2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT (id, id) = (SELECT v, v FROM (SELECT nextval('ids') + 0 * kind AS v) drawn) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (id, 2) <= (SELECT v, v FROM (SELECT nextval('ids') + 0 * kind AS v) drawn) FROM item
  f
  t
  t
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT (ROW(nextval('ids'), nextval('ids'))).*
  1|2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT nextval('ids') UNION SELECT nextval('ids') ORDER BY 1
  1
  2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT * FROM (VALUES (nextval('ids'), nextval('ids')), (nextval('ids'), nextval('ids'))) v
  1|2
  3|4
SELECT currval('ids'), setval('ids', 0)
  4|0
SELECT kind FROM item GROUP BY kind HAVING nextval('ids') > 0 ORDER BY 1
  1
  2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT count(*) FROM item a, item b WHERE nextval('ids') > 0
  9
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT count(*) FROM item a, item b WHERE nextval('ids') > a.id - 9
  9
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT id FROM item WHERE id = nextval('ids')
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids') IS DISTINCT FROM 1, greatest(nextval('ids'), nextval('ids')), (nextval('ids'), nextval('ids')) = (0, 0)
  f|3|f
SELECT currval('ids'), setval('ids', 0)
  4|0
UPDATE item SET (b, a) = (SELECT v, -v FROM (SELECT kind + nextval('ids') AS v) drawn) RETURNING *
  1|1|-2|2
  2|1|-3|3
  3|2|-5|5
  UPDATE 3
SELECT currval('ids'), setval('ids', 0)
  3|0
UPDATE item SET (b, a) = (SELECT nextval('ids'), nextval('ids') + kind WHERE id <> 2) RETURNING *
  1|1|3|1
  2|1|NULL|NULL
  3|2|6|3
  UPDATE 3
SELECT currval('ids'), setval('ids', 0)
  4|0
UPDATE item SET (b, a) = (SELECT nextval('ids'), nextval('ids')) RETURNING *
  1|1|2|1
  2|1|2|1
  3|2|2|1
  UPDATE 3
SELECT currval('ids'), setval('ids', 0)
  2|0
UPDATE item SET b = nextval('ids'), a = nextval('ids') RETURNING *
  1|1|1|2
  2|1|3|4
  3|2|5|6
  UPDATE 3
SELECT currval('ids'), setval('ids', 0)
  6|0
INSERT INTO item VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET (b, a) = (SELECT nextval('ids'), nextval('ids') + item.kind) RETURNING *
  1|1|3|1
  2|1|5|3
  3|2|8|5
  INSERT 0 3
SELECT currval('ids'), setval('ids', 0)
  6|0
MERGE INTO item USING generate_series(1, 3) n ON id = n WHEN MATCHED THEN UPDATE SET (b, a) = (SELECT nextval('ids'), nextval('ids') + kind)
  MERGE 3
SELECT currval('ids'), setval('ids', 0)
  6|0
INSERT INTO ticket (b, a) SELECT nextval('ids'), currval('ids') FROM item RETURNING *
  2|1|1
  4|3|3
  6|5|5
  INSERT 0 3
SELECT currval('ids'), setval('ids', 0)
  6|0
INSERT INTO ticket (b, a) SELECT lastval(), (SELECT lastval()) FROM item RETURNING *
  1|0|0
  2|0|1
  3|0|2
  INSERT 0 3
SELECT currval('ids'), setval('ids', 0)
  3|0
INSERT INTO ticket (b, a) VALUES (nextval('ids'), nextval('ids')), (nextval('ids'), nextval('ids')) RETURNING *
  3|2|1
  6|5|4
  INSERT 0 2
SELECT currval('ids'), setval('ids', 0)
  6|0
INSERT INTO ticket (b, id, a) VALUES (nextval('ids'), DEFAULT, nextval('ids')), (nextval('ids'), DEFAULT, nextval('ids')) RETURNING *
  2|3|1
  5|6|4
  INSERT 0 2
SELECT currval('ids'), setval('ids', 0)
  6|0
INSERT INTO ticket (b, a) VALUES (nextval('ids'), nextval('ids')) RETURNING *
  1|2|3
  INSERT 0 1
SELECT currval('ids'), setval('ids', 0)
  3|0
INSERT INTO ticket (b, a) SELECT nextval('ids'), nextval('ids') FROM item ORDER BY id DESC RETURNING *
  3|2|1
  6|5|4
  9|8|7
  INSERT 0 3
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT (SELECT count(*) FROM item i WHERE i.id <= (SELECT nextval('ids') + 0 * item.kind)) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT * FROM item, LATERAL (SELECT (SELECT nextval('ids') + 0 * item.kind) FROM generate_series(1, 2) n ORDER BY n) drawn
  1|1|3|1|1
  1|1|3|1|1
  2|1|5|3|2
  2|1|5|3|2
  3|2|8|5|3
  3|2|8|5|3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT nextval('ids') NOT IN (SELECT 2), (nextval('ids'), id) IN (SELECT 2, 1) FROM item
  t|t
  t|f
  t|f
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT DISTINCT nextval('ids'), nextval('ids') FROM item ORDER BY nextval
  1|2
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
SELECT nextval('ids'), nextval('ids') FROM item OFFSET 1
  3|4
  5|6
SELECT currval('ids'), setval('ids', 0)
  6|0
-- An operand is evaluated only where its value is used.
DROP TABLE item CASCADE
CREATE TABLE item (id int PRIMARY KEY, kind int)
INSERT INTO item VALUES (1, 1), (2, 1), (3, 2)
  INSERT 0 3
SELECT setval('ids', 0)
  0
SELECT lag(id::int8, 1, nextval('ids')) OVER (ORDER BY id), lead(id::int8, 1, nextval('ids')) OVER (ORDER BY id) FROM item
  1|2
  1|3
  2|2
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT lead(nextval('ids')) OVER (ORDER BY id) FROM item
  1
  2
  NULL
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT first_value(nextval('ids')) OVER (ORDER BY id) FROM item
  1
  2
  3
SELECT currval('ids'), setval('ids', 0)
  3|0
SELECT ntile(nextval('ids')::int + 1) OVER (ORDER BY id) FROM item
  1
  1
  2
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT sum(nextval('ids')) FILTER (WHERE id > 1) OVER (ORDER BY id DESC) FROM item
  1
  3
  3
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT sum(nextval('ids')) OVER (ORDER BY id ROWS 1 PRECEDING) FROM item
  1
  3
  7
SELECT currval('ids'), setval('ids', 0)
  4|0
SELECT EXISTS (SELECT nextval('ids') FROM item ORDER BY 1 LIMIT 1), EXISTS (SELECT DISTINCT nextval('ids') FROM item)
  t|t
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT sum(10 / (id - 3)) FILTER (WHERE id <> 3) OVER (ORDER BY id), lag(id, 1, 10 / (id - 2)) OVER (ORDER BY id) FROM item
  -5|-10
  -15|1
  -15|2
SELECT ntile(nullif(id, 1)) OVER (ORDER BY id) FROM item
  NULL
  1
  1
SELECT (SELECT max(lead) FROM (SELECT lead(o.id + (SELECT i.id), 1, o.kind) OVER (ORDER BY id) FROM item i) s) FROM item o
  4
  5
  6
SELECT EXISTS (SELECT FROM item LIMIT 0), EXISTS (SELECT FROM item LIMIT 1 OFFSET 3), EXISTS (SELECT count(*) FROM item WHERE id < 0 LIMIT 1), EXISTS (SELECT FROM item WHERE id < 0 GROUP BY ()), EXISTS (SELECT generate_series(1, 0) FROM item LIMIT 1), EXISTS (SELECT FROM item GROUP BY kind HAVING kind > 2)
  f|f|t|t|f|f
SELECT EXISTS (SELECT FROM item LIMIT -1)
  ERROR 2201W
SELECT nextval('ids') IN (SELECT id FROM item WHERE id < 0)
  f
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT (nextval('ids'), id) NOT IN (SELECT id, kind FROM item WHERE id < 0) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT id FROM item WHERE nextval('ids') + id IN (SELECT id FROM item WHERE id < 0)
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT nextval('ids') > ALL (SELECT id FROM item WHERE id < 0) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT nextval('ids') >= ALL (SELECT kind FROM item) FROM item
  t
  t
  t
SELECT currval('ids'), setval('ids', 0)
  9|0
SELECT nextval('ids') IN (SELECT kind + 1 FROM item i WHERE i.id < item.id) FROM item
  f
  f
  t
SELECT currval('ids'), setval('ids', 0)
  2|0
-- A null test of a row constructor stops at the field that decides it.
CREATE TABLE nullable (a int)
INSERT INTO nullable VALUES (NULL)
  INSERT 0 1
SELECT ROW(nextval('ids'), nextval('ids')) IS NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT ROW(a, nextval('ids'), nextval('ids')) IS NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT ROW(nextval('ids'), a, nextval('ids')) IS NOT NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  1|0
SELECT ROW(nextval('ids'), NULL, nextval('ids')) IS NOT NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT ROW(ROW(a), nextval('ids')) IS NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  0|0
SELECT ROW(nextval('ids'), ROW(a, nextval('ids'))) IS NOT NULL FROM nullable
  t
SELECT currval('ids'), setval('ids', 0)
  2|0
SELECT NOT ROW(a, nullif(nextval('ids'), 1)) IS NULL FROM nullable
  f
SELECT currval('ids'), setval('ids', 0)
  1|0
