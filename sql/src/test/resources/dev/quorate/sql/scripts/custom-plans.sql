-- A plan that is made for one execution has the results of the generic plan.
SET plan_cache_mode = force_custom_plan
CREATE TABLE sale AS SELECT id FROM generate_series(1, 3) id
  SELECT 3
CREATE FUNCTION count_details(first int, second int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM (SELECT grouping(id + second) AS level FROM sale GROUP BY ROLLUP (id + first, id + second)) report WHERE level = 0); END $$
SELECT count_details(1, 1)
  3
CREATE FUNCTION count_by_ordinals(first int, second int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(b) FROM (SELECT id + first AS a, id + second AS b FROM sale GROUP BY CUBE (1, 2)) report); END $$
SELECT count_by_ordinals(1, 1)
  6
-- A materialized view prunes partitions in its session's time zone.
CREATE TABLE entry (booked_at timestamptz) PARTITION BY RANGE (booked_at)
CREATE TABLE entry_january PARTITION OF entry FOR VALUES FROM (MINVALUE) TO ('2026-02-01 00:00Z')
CREATE TABLE entry_february PARTITION OF entry FOR VALUES FROM ('2026-02-01 00:00Z') TO (MAXVALUE)
SET TimeZone = 'Asia/Tokyo'
INSERT INTO entry VALUES ('2026-02-01 08:00'), ('2026-02-20 12:00')
  INSERT 0 2
CREATE MATERIALIZED VIEW february AS SELECT count(*) FROM entry WHERE booked_at >= date '2026-02-01'
  SELECT 1
TABLE february
  2
REFRESH MATERIALIZED VIEW february
TABLE february
  2
-- A parameter of dynamic SQL keeps its domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
DO $$ DECLARE value positive := 1; name text; BEGIN EXECUTE 'SELECT pg_typeof($1)' INTO name USING value; RAISE INFO '%', name; END $$
  INFO positive
