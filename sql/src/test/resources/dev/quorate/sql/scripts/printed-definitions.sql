-- Definitions are printed as PostgreSQL prints them. A tilde stands for a line break.
CREATE TYPE mood AS ENUM ('a','b')
CREATE DOMAIN pos AS int CHECK (VALUE > 0)
CREATE DOMAIN code AS varchar(5) CHECK (VALUE ~ '^a' AND length(VALUE) BETWEEN 1 AND 4) DEFAULT 'a'
CREATE TYPE pair AS (x int, y text)
CREATE FUNCTION uf(a bigint, b text) RETURNS int IMMUTABLE LANGUAGE sql AS 'select 1'
CREATE TABLE t (id bigint PRIMARY KEY, i int DEFAULT -1, s smallint DEFAULT 3, n numeric(10,2) DEFAULT 0, f float8 DEFAULT 1.5, r real DEFAULT -2.5, v varchar(20) DEFAULT 'x', c char(3), t text DEFAULT 'a' || 'b', d date DEFAULT CURRENT_DATE + 1, ts timestamp DEFAULT (now() AT TIME ZONE 'utc'), tz timestamptz DEFAULT now() + '1 day', j jsonb DEFAULT '{}', m mood, a int[] DEFAULT ARRAY[]::int[], va varchar[] DEFAULT ARRAY['a'], b bool, u uuid, p pos, co code, nm name, pr pair, big bigint DEFAULT 5000000000, g text GENERATED ALWAYS AS (upper(v) || i::text) STORED)
CREATE TABLE o (id bigint, tid int, w text, z varchar)
ALTER TABLE t ADD CONSTRAINT c1 CHECK (id > 0)
ALTER TABLE t ADD CONSTRAINT c2 CHECK (i <> -1 AND s < 5)
ALTER TABLE t ADD CONSTRAINT c3 CHECK (n >= 0)
ALTER TABLE t ADD CONSTRAINT c4 CHECK (n > -1.5 OR n = 1e3)
ALTER TABLE t ADD CONSTRAINT c5 CHECK (f < 1 AND r > 0.5 AND r < f)
ALTER TABLE t ADD CONSTRAINT c6 CHECK (v <> '')
ALTER TABLE t ADD CONSTRAINT c7 CHECK (v IN ('a', 'b'))
ALTER TABLE t ADD CONSTRAINT c8 CHECK (t IN ('a', 'b') AND i NOT IN (1, 2))
ALTER TABLE t ADD CONSTRAINT c9 CHECK (id IN (1, 2))
ALTER TABLE t ADD CONSTRAINT c10 CHECK (s IN (1, 2))
ALTER TABLE t ADD CONSTRAINT c11 CHECK (n IN (1, 2.5))
ALTER TABLE t ADD CONSTRAINT c12 CHECK (m IN ('a', 'b') OR m = 'a')
ALTER TABLE t ADD CONSTRAINT c13 CHECK (c = 'a' AND c IN ('a', 'b'))
ALTER TABLE t ADD CONSTRAINT c14 CHECK (v = t AND c = v AND c = t)
ALTER TABLE t ADD CONSTRAINT c15 CHECK (length(v) BETWEEN 1 AND 5 AND b)
ALTER TABLE t ADD CONSTRAINT c16 CHECK (i NOT BETWEEN 1 AND 5)
ALTER TABLE t ADD CONSTRAINT c17 CHECK (t LIKE 'a%' AND v NOT ILIKE 'b%')
ALTER TABLE t ADD CONSTRAINT c18 CHECK (t SIMILAR TO 'a|b')
ALTER TABLE t ADD CONSTRAINT c19 CHECK (t LIKE 'a!%' ESCAPE '!')
ALTER TABLE t ADD CONSTRAINT c20 CHECK (v IS NOT NULL OR (b IS TRUE AND NOT b))
ALTER TABLE t ADD CONSTRAINT c21 CHECK ((v IS NULL) = (t IS NULL))
ALTER TABLE t ADD CONSTRAINT c22 CHECK (i IS DISTINCT FROM id)
ALTER TABLE t ADD CONSTRAINT c23 CHECK (i IS NOT DISTINCT FROM 3)
ALTER TABLE t ADD CONSTRAINT c24 CHECK (j ->> 'k' = 'x' AND j ? 'k' AND (j -> 'n')::int > 0)
ALTER TABLE t ADD CONSTRAINT c25 CHECK (j @> '{"a":1}' AND j #>> '{a,b}' IS NULL)
ALTER TABLE t ADD CONSTRAINT c26 CHECK (a[1] > 0 AND a[1:2] = '{1}' AND 3 = ANY (a) AND a && ARRAY[1, 2])
ALTER TABLE t ADD CONSTRAINT c27 CHECK (t = ANY (ARRAY['a', 'b']) AND t <> ALL ('{a}'))
ALTER TABLE t ADD CONSTRAINT c28 CHECK (t = ANY (ARRAY['a', 'b']::text[]))
ALTER TABLE t ADD CONSTRAINT c29 CHECK (v = ANY (va))
ALTER TABLE t ADD CONSTRAINT c30 CHECK (coalesce(v, 'a') <> nullif(t, '') AND greatest(i, id, 3) > least(n, 1))
ALTER TABLE t ADD CONSTRAINT c31 CHECK (CASE WHEN b THEN i WHEN i > 1 THEN 2.5 END > 0)
ALTER TABLE t ADD CONSTRAINT c32 CHECK (CASE v WHEN 'a' THEN true ELSE false END)
ALTER TABLE t ADD CONSTRAINT c33 CHECK (d > '2020-01-01' AND ts > d AND ts - interval '1 hour' < '2030-01-01')
ALTER TABLE t ADD CONSTRAINT c34 CHECK (extract(year FROM d) > 2000 AND date_trunc('day', ts) = ts)
ALTER TABLE t ADD CONSTRAINT c35 CHECK (trim(v) = v AND substring(t FROM 1 FOR 2) <> 'a' AND position('a' IN t) > 0 AND substr(v, 1) > '')
ALTER TABLE t ADD CONSTRAINT c36 CHECK (trim(leading 'x' FROM t) = overlay(t PLACING 'a' FROM 1))
ALTER TABLE t ADD CONSTRAINT c37 CHECK ((i + 1) * 2 - id / s % 3 > -i)
ALTER TABLE t ADD CONSTRAINT c38 CHECK (i + n * f > 2 ^ i)
ALTER TABLE t ADD CONSTRAINT c39 CHECK (p > 1 AND co <> 'x' AND nm = 'a' AND nm = t)
ALTER TABLE t ADD CONSTRAINT c40 CHECK ((pr).x > 0 AND uf(i, v) = 1 AND uf(1, 'a') = uf(b => 'a', a => 2))
ALTER TABLE t ADD CONSTRAINT c41 CHECK (u <> '00000000-0000-0000-0000-000000000000')
ALTER TABLE t ADD CONSTRAINT c42 CHECK (i::text <> v AND v::int > 0 AND n::numeric(5,1) > 0 AND 'a'::varchar(3) = v)
ALTER TABLE t ADD CONSTRAINT c43 CHECK (t COLLATE "C" > 'a')
ALTER TABLE t ADD CONSTRAINT c44 CHECK (t || i || v = concat(t, 'a', 1) AND format('%s', v) > '')
ALTER TABLE t ADD CONSTRAINT c45 CHECK (i IN (1) AND i IN (s, 2, 3) AND i IN (s, p))
ALTER TABLE t ADD CONSTRAINT c46 CHECK ((i, s) < (1, 2))
ALTER TABLE t ADD CONSTRAINT c47 CHECK ((i, v) = (1, 'a'))
ALTER TABLE t ADD CONSTRAINT c48 CHECK (num_nonnulls(i, v) = 1 AND abs(n) < 5000000000 AND i & 4 = 0)
ALTER TABLE t ADD CONSTRAINT c49 CHECK (i::int > 0 AND t::text > '' AND round(n, 2) = n AND i % 2 = 0 AND id % 2 = 0)
ALTER TABLE t ADD CONSTRAINT c50 CHECK (b = 't' AND i = '5' AND n = '1.50' AND f = '1' AND id = '7')
CREATE INDEX i1 ON t (lower(v), (i + 1), (j ->> 'k'), (v::text), coalesce(i, 0), (ts::date), (extract(year FROM d)), (tz AT TIME ZONE 'utc'), (CASE WHEN b THEN 1 END)) WHERE v = 'a' AND NOT b
CREATE FUNCTION tf() RETURNS trigger LANGUAGE plpgsql AS 'begin return new; end'
CREATE TRIGGER tg AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.v <> NEW.v AND NEW.t = 'a' AND OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION tf()
CREATE POLICY po ON t USING (v = current_user AND id IN (SELECT id FROM o WHERE w = t AND z = 'a') AND i = current_setting('a.b')::int)
CREATE VIEW v1 AS SELECT id, v AS name, 'a' AS lit, 1 one, i + 1, lower(v), NULL AS nul, CASE WHEN b THEN 'x' ELSE v END, i::bigint FROM t WHERE v = 'a' ORDER BY name DESC, 5, lower(v) LIMIT 3 OFFSET 1
CREATE VIEW v2 AS SELECT v, count(*), sum(n) FILTER (WHERE b), string_agg(DISTINCT v, ',' ORDER BY v), array_agg(i ORDER BY lower(t)) FROM t GROUP BY 1, lower(t) HAVING count(*) > 1 ORDER BY 2
CREATE VIEW v4 AS WITH a AS (SELECT id FROM t), b(x) AS (SELECT 1 UNION ALL SELECT 2) SELECT * FROM a, b, (SELECT w FROM o) s, LATERAL (SELECT x + 1 AS y) l
CREATE VIEW v5 AS SELECT id, v FROM t UNION SELECT tid, 'a' FROM o UNION ALL (SELECT 1, w FROM o LIMIT 1) EXCEPT (SELECT 1, 'b' INTERSECT SELECT 2, 'c') ORDER BY id
CREATE VIEW v6 AS SELECT DISTINCT ON (v) v, row_number() OVER (PARTITION BY v ORDER BY id DESC), sum(i) OVER w, lag(i, 1) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t WINDOW w AS (ORDER BY lower(v))
CREATE VIEW v7 AS VALUES (1, 'a'), (2, NULL)
CREATE VIEW v9 AS SELECT v, i, grouping(v), count(*) FROM t GROUP BY ROLLUP (v, i)
CREATE VIEW v10 AS SELECT key, value, e, to_json(t) FROM t, jsonb_each(j), unnest(a) WITH ORDINALITY u(e) FOR UPDATE OF t
CREATE VIEW v11 (a, b) AS SELECT id, v || 'a' FROM t NATURAL JOIN o
CREATE VIEW v12 AS SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY i), json_build_object('a', 1), now()::date, current_user, coalesce(sum(i), 0), avg(i)::numeric(5,2) FROM t
CREATE VIEW v14 AS SELECT o, ROW(o)::text, ROW(o.*)::text r2 FROM o
CREATE VIEW v3 AS SELECT t.id, w, (SELECT max(tid) FROM o o2 WHERE tid = i) FROM t LEFT JOIN o ON tid = i AND z = v JOIN o o3 USING (w), generate_series(1, 3) g WHERE (i, s) IN (SELECT tid, 1 FROM o o4) AND NOT EXISTS (SELECT * FROM o o5 WHERE tid > ALL (SELECT 1))
ALTER TABLE o ADD CONSTRAINT local CHECK (tid > 0) NO INHERIT NOT VALID
SELECT conname, replace(pg_get_constraintdef(oid, pretty), E'\n', '~') FROM pg_constraint, (VALUES (false), (true)) AS style (pretty) WHERE contype = 'c' AND connamespace = 'public'::regnamespace ORDER BY conname, pretty
  c1|CHECK ((id > 0))
  c1|CHECK (id > 0)
  c10|CHECK ((s = ANY (ARRAY[1, 2])))
  c10|CHECK (s = ANY (ARRAY[1, 2]))
  c11|CHECK ((n = ANY (ARRAY[(1)::numeric, 2.5])))
  c11|CHECK (n = ANY (ARRAY[1::numeric, 2.5]))
  c12|CHECK (((m = ANY (ARRAY['a'::mood, 'b'::mood])) OR (m = 'a'::mood)))
  c12|CHECK ((m = ANY (ARRAY['a'::mood, 'b'::mood])) OR m = 'a'::mood)
  c13|CHECK (((c = 'a'::bpchar) AND (c = ANY (ARRAY['a'::bpchar, 'b'::bpchar]))))
  c13|CHECK (c = 'a'::bpchar AND (c = ANY (ARRAY['a'::bpchar, 'b'::bpchar])))
  c14|CHECK ((((v)::text = t) AND (c = (v)::bpchar) AND ((c)::text = t)))
  c14|CHECK (v::text = t AND c = v::bpchar AND c::text = t)
  c15|CHECK ((((length((v)::text) >= 1) AND (length((v)::text) <= 5)) AND b))
  c15|CHECK (length(v::text) >= 1 AND length(v::text) <= 5 AND b)
  c16|CHECK (((i < 1) OR (i > 5)))
  c16|CHECK (i < 1 OR i > 5)
  c17|CHECK (((t ~~ 'a%'::text) AND ((v)::text !~~* 'b%'::text)))
  c17|CHECK (t ~~ 'a%'::text AND v::text !~~* 'b%'::text)
  c18|CHECK ((t ~ similar_to_escape('a|b'::text)))
  c18|CHECK (t ~ similar_to_escape('a|b'::text))
  c19|CHECK ((t ~~ like_escape('a!%'::text, '!'::text)))
  c19|CHECK (t ~~ like_escape('a!%'::text, '!'::text))
  c2|CHECK (((i <> '-1'::integer) AND (s < 5)))
  c2|CHECK (i <> '-1'::integer AND s < 5)
  c20|CHECK (((v IS NOT NULL) OR ((b IS TRUE) AND (NOT b))))
  c20|CHECK (v IS NOT NULL OR b IS TRUE AND NOT b)
  c21|CHECK (((v IS NULL) = (t IS NULL)))
  c21|CHECK ((v IS NULL) = (t IS NULL))
  c22|CHECK ((i IS DISTINCT FROM id))
  c22|CHECK (i IS DISTINCT FROM id)
  c23|CHECK ((NOT (i IS DISTINCT FROM 3)))
  c23|CHECK (NOT i IS DISTINCT FROM 3)
  c24|CHECK ((((j ->> 'k'::text) = 'x'::text) AND (j ? 'k'::text) AND (((j -> 'n'::text))::integer > 0)))
  c24|CHECK ((j ->> 'k'::text) = 'x'::text AND j ? 'k'::text AND (j -> 'n'::text)::integer > 0)
  c25|CHECK (((j @> '{"a": 1}'::jsonb) AND ((j #>> '{a,b}'::text[]) IS NULL)))
  c25|CHECK (j @> '{"a": 1}'::jsonb AND (j #>> '{a,b}'::text[]) IS NULL)
  c26|CHECK (((a[1] > 0) AND (a[1:2] = '{1}'::integer[]) AND (3 = ANY (a)) AND (a && ARRAY[1, 2])))
  c26|CHECK (a[1] > 0 AND a[1:2] = '{1}'::integer[] AND (3 = ANY (a)) AND a && ARRAY[1, 2])
  c27|CHECK (((t = ANY (ARRAY['a'::text, 'b'::text])) AND (t <> ALL ('{a}'::text[]))))
  c27|CHECK ((t = ANY (ARRAY['a'::text, 'b'::text])) AND (t <> ALL ('{a}'::text[])))
  c28|CHECK ((t = ANY (ARRAY['a'::text, 'b'::text])))
  c28|CHECK (t = ANY (ARRAY['a'::text, 'b'::text]))
  c29|CHECK (((v)::text = ANY ((va)::text[])))
  c29|CHECK (v::text = ANY (va::text[]))
  c3|CHECK ((n >= (0)::numeric))
  c3|CHECK (n >= 0::numeric)
  c30|CHECK ((((COALESCE(v, 'a'::character varying))::text <> NULLIF(t, ''::text)) AND ((GREATEST((i)::bigint, id, (3)::bigint))::numeric > LEAST(n, (1)::numeric))))
  c30|CHECK (COALESCE(v, 'a'::character varying)::text <> NULLIF(t, ''::text) AND GREATEST(i::bigint, id, 3::bigint)::numeric > LEAST(n, 1::numeric))
  c31|CHECK ((~CASE~    WHEN b THEN (i)::numeric~    WHEN (i > 1) THEN 2.5~    ELSE NULL::numeric~END > (0)::numeric))
  c31|CHECK (~CASE~    WHEN b THEN i::numeric~    WHEN i > 1 THEN 2.5~    ELSE NULL::numeric~END > 0::numeric)
  c32|CHECK (~CASE v~    WHEN 'a'::text THEN true~    ELSE false~END)
  c32|CHECK (~CASE v~    WHEN 'a'::text THEN true~    ELSE false~END)
  c33|CHECK (((d > '2020-01-01'::date) AND (ts > d) AND ((ts - '01:00:00'::interval) < '2030-01-01 00:00:00'::timestamp without time zone)))
  c33|CHECK (d > '2020-01-01'::date AND ts > d AND (ts - '01:00:00'::interval) < '2030-01-01 00:00:00'::timestamp without time zone)
  c34|CHECK (((EXTRACT(year FROM d) > (2000)::numeric) AND (date_trunc('day'::text, ts) = ts)))
  c34|CHECK (EXTRACT(year FROM d) > 2000::numeric AND date_trunc('day'::text, ts) = ts)
  c35|CHECK (((TRIM(BOTH FROM v) = (v)::text) AND (SUBSTRING(t FROM 1 FOR 2) <> 'a'::text) AND (POSITION(('a'::text) IN (t)) > 0) AND (substr((v)::text, 1) > ''::text)))
  c35|CHECK (TRIM(BOTH FROM v) = v::text AND SUBSTRING(t FROM 1 FOR 2) <> 'a'::text AND POSITION(('a'::text) IN (t)) > 0 AND substr(v::text, 1) > ''::text)
  c36|CHECK ((TRIM(LEADING 'x'::text FROM t) = OVERLAY(t PLACING 'a'::text FROM 1)))
  c36|CHECK (TRIM(LEADING 'x'::text FROM t) = OVERLAY(t PLACING 'a'::text FROM 1))
  c37|CHECK (((((i + 1) * 2) - ((id / s) % (3)::bigint)) > (- i)))
  c37|CHECK (((i + 1) * 2 - id / s % 3::bigint) > (- i))
  c38|CHECK ((((i)::double precision + ((n)::double precision * f)) > ((2)::double precision ^ (i)::double precision)))
  c38|CHECK ((i::double precision + n::double precision * f) > (2::double precision ^ i::double precision))
  c39|CHECK ((((p)::integer > 1) AND ((co)::text <> 'x'::text) AND (nm = 'a'::name) AND (nm = t)))
  c39|CHECK (p::integer > 1 AND co::text <> 'x'::text AND nm = 'a'::name AND nm = t)
  c4|CHECK (((n > '-1.5'::numeric) OR (n = '1000'::numeric)))
  c4|CHECK (n > '-1.5'::numeric OR n = '1000'::numeric)
  c40|CHECK ((((pr).x > 0) AND (uf((i)::bigint, (v)::text) = 1) AND (uf((1)::bigint, 'a'::text) = uf(b => 'a'::text, a => (2)::bigint))))
  c40|CHECK ((pr).x > 0 AND uf(i::bigint, v::text) = 1 AND uf(1::bigint, 'a'::text) = uf(b => 'a'::text, a => 2::bigint))
  c41|CHECK ((u <> '00000000-0000-0000-0000-000000000000'::uuid))
  c41|CHECK (u <> '00000000-0000-0000-0000-000000000000'::uuid)
  c42|CHECK ((((i)::text <> (v)::text) AND ((v)::integer > 0) AND ((n)::numeric(5,1) > (0)::numeric) AND (('a'::character varying(3))::text = (v)::text)))
  c42|CHECK (i::text <> v::text AND v::integer > 0 AND n::numeric(5,1) > 0::numeric AND 'a'::character varying(3)::text = v::text)
  c43|CHECK (((t COLLATE "C") > 'a'::text))
  c43|CHECK ((t COLLATE "C") > 'a'::text)
  c44|CHECK (((((t || i) || (v)::text) = concat(t, 'a', 1)) AND (format('%s'::text, v) > ''::text)))
  c44|CHECK (((t || i) || v::text) = concat(t, 'a', 1) AND format('%s'::text, v) > ''::text)
  c45|CHECK (((i = 1) AND ((i = ANY (ARRAY[2, 3])) OR (i = s)) AND ((i = s) OR (i = (p)::integer))))
  c45|CHECK (i = 1 AND ((i = ANY (ARRAY[2, 3])) OR i = s) AND (i = s OR i = p::integer))
  c46|CHECK ((ROW(i, s) < ROW(1, 2)))
  c46|CHECK ((ROW(i, s) < ROW(1, 2)))
  c47|CHECK (((i = 1) AND ((v)::text = 'a'::text)))
  c47|CHECK (i = 1 AND v::text = 'a'::text)
  c48|CHECK (((num_nonnulls(i, v) = 1) AND (abs(n) < ('5000000000'::bigint)::numeric) AND ((i & 4) = 0)))
  c48|CHECK (num_nonnulls(i, v) = 1 AND abs(n) < '5000000000'::bigint::numeric AND (i & 4) = 0)
  c49|CHECK (((i > 0) AND (t > ''::text) AND (round(n, 2) = n) AND ((i % 2) = 0) AND ((id % (2)::bigint) = 0)))
  c49|CHECK (i > 0 AND t > ''::text AND round(n, 2) = n AND (i % 2) = 0 AND (id % 2::bigint) = 0)
  c5|CHECK (((f < (1)::double precision) AND (r > (0.5)::double precision) AND (r < f)))
  c5|CHECK (f < 1::double precision AND r > 0.5::double precision AND r < f)
  c50|CHECK (((b = true) AND (i = 5) AND (n = 1.50) AND (f = '1'::double precision) AND (id = '7'::bigint)))
  c50|CHECK (b = true AND i = 5 AND n = 1.50 AND f = '1'::double precision AND id = '7'::bigint)
  c6|CHECK (((v)::text <> ''::text))
  c6|CHECK (v::text <> ''::text)
  c7|CHECK (((v)::text = ANY ((ARRAY['a'::character varying, 'b'::character varying])::text[])))
  c7|CHECK (v::text = ANY (ARRAY['a'::character varying, 'b'::character varying]::text[]))
  c8|CHECK (((t = ANY (ARRAY['a'::text, 'b'::text])) AND (i <> ALL (ARRAY[1, 2]))))
  c8|CHECK ((t = ANY (ARRAY['a'::text, 'b'::text])) AND (i <> ALL (ARRAY[1, 2])))
  c9|CHECK ((id = ANY (ARRAY[(1)::bigint, (2)::bigint])))
  c9|CHECK (id = ANY (ARRAY[1::bigint, 2::bigint]))
  code_check|CHECK ((((VALUE)::text ~ '^a'::text) AND ((length((VALUE)::text) >= 1) AND (length((VALUE)::text) <= 4))))
  code_check|CHECK (VALUE::text ~ '^a'::text AND length(VALUE::text) >= 1 AND length(VALUE::text) <= 4)
  local|CHECK ((tid > 0)) NO INHERIT NOT VALID
  local|CHECK (tid > 0) NO INHERIT NOT VALID
  pos_check|CHECK ((VALUE > 0))
  pos_check|CHECK (VALUE > 0)
SELECT relname, replace(pg_get_viewdef(oid, pretty), E'\n', '~') FROM pg_class, (VALUES (false), (true)) AS style (pretty) WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY relname, pretty
  v1| SELECT t.id,~    t.v AS name,~    'a'::text AS lit,~    1 AS one,~    (t.i + 1) AS "?column?",~    lower((t.v)::text) AS lower,~    NULL::text AS nul,~        CASE~            WHEN t.b THEN 'x'::character varying~            ELSE t.v~        END AS v,~    (t.i)::bigint AS i~   FROM t~  WHERE ((t.v)::text = 'a'::text)~  ORDER BY t.v DESC, (t.i + 1), (lower((t.v)::text))~ OFFSET 1~ LIMIT 3;
  v1| SELECT t.id,~    t.v AS name,~    'a'::text AS lit,~    1 AS one,~    t.i + 1 AS "?column?",~    lower(t.v::text) AS lower,~    NULL::text AS nul,~        CASE~            WHEN t.b THEN 'x'::character varying~            ELSE t.v~        END AS v,~    t.i::bigint AS i~   FROM t~  WHERE t.v::text = 'a'::text~  ORDER BY t.v DESC, (t.i + 1), (lower(t.v::text))~ OFFSET 1~ LIMIT 3;
  v10| SELECT jsonb_each.key,~    jsonb_each.value,~    u.e,~    to_json(t.t) AS to_json~   FROM t,~    LATERAL jsonb_each(t.j) jsonb_each(key, value),~    LATERAL unnest(t.a) WITH ORDINALITY u(e, ordinality)~ FOR UPDATE OF t;
  v10| SELECT jsonb_each.key,~    jsonb_each.value,~    u.e,~    to_json(t.t) AS to_json~   FROM t,~    LATERAL jsonb_each(t.j) jsonb_each(key, value),~    LATERAL unnest(t.a) WITH ORDINALITY u(e, ordinality)~ FOR UPDATE OF t;
  v11| SELECT t.id AS a,~    ((t.v)::text || 'a'::text) AS b~   FROM (t~     JOIN o USING (id));
  v11| SELECT t.id AS a,~    t.v::text || 'a'::text AS b~   FROM t~     JOIN o USING (id);
  v12| SELECT percentile_cont((0.5)::double precision) WITHIN GROUP (ORDER BY ((t.i)::double precision)) AS percentile_cont,~    json_build_object('a', 1) AS json_build_object,~    (now())::date AS now,~    CURRENT_USER AS "current_user",~    COALESCE(sum(t.i), (0)::bigint) AS "coalesce",~    (avg(t.i))::numeric(5,2) AS avg~   FROM t;
  v12| SELECT percentile_cont(0.5::double precision) WITHIN GROUP (ORDER BY (t.i::double precision)) AS percentile_cont,~    json_build_object('a', 1) AS json_build_object,~    now()::date AS now,~    CURRENT_USER AS "current_user",~    COALESCE(sum(t.i), 0::bigint) AS "coalesce",~    avg(t.i)::numeric(5,2) AS avg~   FROM t;
  v14| SELECT o.*::o AS o,~    (ROW(o.*::o))::text AS "row",~    (ROW(o.id, o.tid, o.w, o.z))::text AS r2~   FROM o;
  v14| SELECT o.*::o AS o,~    ROW(o.*::o)::text AS "row",~    ROW(o.id, o.tid, o.w, o.z)::text AS r2~   FROM o;
  v2| SELECT t.v,~    count(*) AS count,~    sum(t.n) FILTER (WHERE t.b) AS sum,~    string_agg(DISTINCT (t.v)::text, ','::text ORDER BY (t.v)::text) AS string_agg,~    array_agg(t.i ORDER BY (lower(t.t))) AS array_agg~   FROM t~  GROUP BY t.v, (lower(t.t))~ HAVING (count(*) > 1)~  ORDER BY (count(*));
  v2| SELECT t.v,~    count(*) AS count,~    sum(t.n) FILTER (WHERE t.b) AS sum,~    string_agg(DISTINCT t.v::text, ','::text ORDER BY (t.v::text)) AS string_agg,~    array_agg(t.i ORDER BY (lower(t.t))) AS array_agg~   FROM t~  GROUP BY t.v, (lower(t.t))~ HAVING count(*) > 1~  ORDER BY (count(*));
  v3| SELECT t.id,~    o.w,~    ( SELECT max(o2.tid) AS max~           FROM o o2~          WHERE (o2.tid = t.i)) AS max~   FROM ((t~     LEFT JOIN o ON (((o.tid = t.i) AND ((o.z)::text = (t.v)::text))))~     JOIN o o3 USING (w)),~    generate_series(1, 3) g(g)~  WHERE (((t.i, t.s) IN ( SELECT o4.tid,~            1~           FROM o o4)) AND (NOT (EXISTS ( SELECT o5.id,~            o5.tid,~            o5.w,~            o5.z~           FROM o o5~          WHERE (o5.tid > ALL ( SELECT 1))))));
  v3| SELECT t.id,~    o.w,~    ( SELECT max(o2.tid) AS max~           FROM o o2~          WHERE o2.tid = t.i) AS max~   FROM t~     LEFT JOIN o ON o.tid = t.i AND o.z::text = t.v::text~     JOIN o o3 USING (w),~    generate_series(1, 3) g(g)~  WHERE ((t.i, t.s) IN ( SELECT o4.tid,~            1~           FROM o o4)) AND NOT (EXISTS ( SELECT o5.id,~            o5.tid,~            o5.w,~            o5.z~           FROM o o5~          WHERE (o5.tid > ALL ( SELECT 1))));
  v4| WITH a AS (~         SELECT t.id~           FROM t~        ), b(x) AS (~         SELECT 1 AS "?column?"~        UNION ALL~         SELECT 2~        )~ SELECT a.id,~    b.x,~    s.w,~    l.y~   FROM a,~    b,~    ( SELECT o.w~           FROM o) s,~    LATERAL ( SELECT (b.x + 1) AS y) l;
  v4| WITH a AS (~         SELECT t.id~           FROM t~        ), b(x) AS (~         SELECT 1 AS "?column?"~        UNION ALL~         SELECT 2~        )~ SELECT a.id,~    b.x,~    s.w,~    l.y~   FROM a,~    b,~    ( SELECT o.w~           FROM o) s,~    LATERAL ( SELECT b.x + 1 AS y) l;
  v5|(~        (~                 SELECT t.id,~                    t.v~                   FROM t~                UNION~                 SELECT o.tid AS id,~                    'a'::character varying AS v~                   FROM o~        ) UNION ALL~        ( SELECT 1 AS id,~            o.w AS v~           FROM o~         LIMIT 1)~) EXCEPT (~         SELECT 1 AS id,~            'b'::text AS v~        INTERSECT~         SELECT 2 AS id,~            'c'::text AS v~)~  ORDER BY 1;
  v5|(~        (~                 SELECT t.id,~                    t.v~                   FROM t~                UNION~                 SELECT o.tid AS id,~                    'a'::character varying AS v~                   FROM o~        ) UNION ALL~        ( SELECT 1 AS id,~            o.w AS v~           FROM o~         LIMIT 1)~) EXCEPT (~         SELECT 1 AS id,~            'b'::text AS v~        INTERSECT~         SELECT 2 AS id,~            'c'::text AS v~)~  ORDER BY 1;
  v6| SELECT DISTINCT ON (t.v) t.v,~    row_number() OVER (PARTITION BY t.v ORDER BY t.id DESC) AS row_number,~    sum(t.i) OVER w AS sum,~    lag(t.i, 1) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) AS lag~   FROM t~  WINDOW w AS (ORDER BY (lower((t.v)::text)));
  v6| SELECT DISTINCT ON (t.v) t.v,~    row_number() OVER (PARTITION BY t.v ORDER BY t.id DESC) AS row_number,~    sum(t.i) OVER w AS sum,~    lag(t.i, 1) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) AS lag~   FROM t~  WINDOW w AS (ORDER BY (lower(t.v::text)));
  v7| VALUES (1,'a'::text), (2,NULL::text);
  v7| VALUES (1,'a'::text), (2,NULL::text);
  v9| SELECT t.v,~    t.i,~    GROUPING(t.v) AS "grouping",~    count(*) AS count~   FROM t~  GROUP BY ROLLUP(t.v, t.i);
  v9| SELECT t.v,~    t.i,~    GROUPING(t.v) AS "grouping",~    count(*) AS count~   FROM t~  GROUP BY ROLLUP(t.v, t.i);
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass ORDER BY 1
  2|'-1'::integer
  3|3
  4|0
  5|1.5
  6|'-2.5'::numeric
  7|'x'::character varying
  9|('a'::text || 'b'::text)
  10|(CURRENT_DATE + 1)
  11|(now() AT TIME ZONE 'utc'::text)
  12|(now() + '1 day'::interval)
  13|'{}'::jsonb
  15|ARRAY[]::integer[]
  16|ARRAY['a'::text]
  23|'5000000000'::bigint
  24|(upper((v)::text) || (i)::text)
SELECT replace(pg_get_indexdef('i1'::regclass), E'\n', '~')
  CREATE INDEX i1 ON public.t USING btree (lower((v)::text), ((i + 1)), ((j ->> 'k'::text)), ((v)::text), COALESCE(i, 0), ((ts)::date), EXTRACT(year FROM d), (tz AT TIME ZONE 'utc'::text), (~CASE~    WHEN b THEN 1~    ELSE NULL::integer~END)) WHERE (((v)::text = 'a'::text) AND (NOT b))
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'tg'
  CREATE TRIGGER tg AFTER UPDATE ON public.t FOR EACH ROW WHEN ((((old.v)::text <> (new.v)::text) AND (new.t = 'a'::text) AND (old.* IS DISTINCT FROM new.*))) EXECUTE FUNCTION tf()
SELECT replace(qual, E'\n', '~') FROM pg_policies
  (((v)::text = CURRENT_USER) AND (id IN ( SELECT o.id~   FROM o~  WHERE ((o.w = t.t) AND ((o.z)::text = 'a'::text)))) AND (i = (current_setting('a.b'::text))::integer))
CREATE FUNCTION retry(delay interval = '60 seconds', count int = '3', label char = 'a', state mood = 'a', note text = NULL) RETURNS int LANGUAGE sql AS 'SELECT 1'
SELECT pg_get_function_arguments('retry'::regproc)
  delay interval DEFAULT '00:01:00'::interval, count integer DEFAULT 3, label character DEFAULT 'a'::bpchar, state mood DEFAULT 'a'::mood, note text DEFAULT NULL::text
-- An IN list of uncorrelated subqueries is one array, although they name columns
CREATE TABLE list_bounds (low int, high int)
INSERT INTO list_bounds VALUES (1, 3)
  INSERT 0 1
CREATE VIEW listed_bounds AS SELECT n FROM generate_series(1, 4) n WHERE n IN ((SELECT low FROM list_bounds), (SELECT high FROM list_bounds))
DO $$ BEGIN EXECUTE 'CREATE VIEW reloaded_bounds AS ' || pg_get_viewdef('listed_bounds'); END $$
SELECT * FROM reloaded_bounds
  1
  3
-- The cast of an operand for one comparison does not apply to the others
CREATE TABLE shared_operand (exact bigint, neighbor bigint, rounded float8)
INSERT INTO shared_operand VALUES (9007199254740993, 9007199254740992, 0)
  INSERT 0 1
CREATE VIEW compared AS SELECT exact IN (neighbor, rounded) a, (exact, 1) IN ((neighbor, 1), (rounded, 1)) b, (SELECT exact) BETWEEN rounded AND neighbor c, (SELECT exact) IN (neighbor, rounded) d, CASE exact WHEN neighbor THEN 1 WHEN rounded THEN 2 END e, (exact, 1) BETWEEN (rounded, 1) AND (neighbor, 1) f, exact IN (9007199254740992, 1, rounded) g FROM shared_operand
DO $$ BEGIN EXECUTE 'CREATE VIEW reloaded_compared AS ' || pg_get_viewdef('compared'); END $$
TABLE compared UNION ALL TABLE reloaded_compared
  f|f|f|f|NULL|f|f
  f|f|f|f|NULL|f|f
