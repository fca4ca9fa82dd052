-- Input and canonical forms
SELECT '[1,5]'::int4range, ' (1,2) '::int8range, 'EMPTY'::numrange, '(,)'::numrange, '[,1.50]'::numrange, '(2027-01-01,infinity]'::daterange, '[2027-01-01 10:00,)'::tsrange, '["2027-01-01 10:00+02",2027-01-02)'::tstzrange
  [1,6)|empty|empty|(,)|(,1.50]|[2027-01-02,infinity]|["2027-01-01 10:00:00",)|["2027-01-01 08:00:00+00","2027-01-02 00:00:00+00")
SELECT '[2,1]'::int4range
  ERROR 22000
SELECT '[1,2'::int4range
  ERROR 22P02
SELECT '[1,2,3]'::int4range
  ERROR 22P02
SELECT '[a,2]'::int4range
  ERROR 22P02
SELECT int4range(1, 2147483647, '[]')
  ERROR 22003
SELECT int4range(1, 2, 'x')
  ERROR 42601
SELECT numrange(1, 1), numrange(1, 1, '[]'), int4range(NULL, 3, '(]'), daterange('2027-01-01', '2027-01-31', '[]'), to_json(int4range(1, 2)), ARRAY[int4range(1, 2)]
  empty|[1,1]|(,4)|[2027-01-01,2027-02-01)|"[1,2)"|{"[1,2)"}
SELECT '{[1,3), [3,5), empty, [8,9]}'::int4multirange, nummultirange(), nummultirange(numrange(3, 4), numrange(1, 2)), int4range(1, 2)::int4multirange, multirange(numrange(1, 1))
  {[1,5),[8,10)}|{}|{[1,2),[3,4)}|{[1,2)}|{}
SELECT '{[1,3),}'::int4multirange
  ERROR 22P02
-- Every pair of ranges and multiranges
CREATE TABLE span (r numrange PRIMARY KEY)
INSERT INTO span SELECT DISTINCT numrange(l, u, f) FROM unnest('{NULL,1,2,3}'::numeric[]) l, unnest('{NULL,1,2,3}'::numeric[]) u, unnest(ARRAY['[]', '[)', '(]', '()']) f WHERE coalesce(l <= u, true)
  INSERT 0 29
SELECT string_agg(r::text, ' ' ORDER BY r) FROM span
  empty (,1) (,1] (,2) (,2] (,3) (,3] (,) [1,1] [1,2) [1,2] [1,3) [1,3] [1,) (1,2) (1,2] (1,3) (1,3] (1,) [2,2] [2,3) [2,3] [2,) (2,3) (2,3] (2,) [3,3] [3,) (3,)
SELECT r FROM span WHERE r > '[2,3)' AND r < '[3,3]' ORDER BY r DESC
  (2,)
  (2,3]
  (2,3)
  [2,)
  [2,3]
SELECT md5(string_agg(concat(lower(r), upper(r), lower_inc(r), upper_inc(r), lower_inf(r), upper_inf(r), isempty(r), r @> 2.0, 1.0 <@ r), ' ' ORDER BY r)) FROM span
  f59d93eb436a7e60787084be7112a602
SELECT md5(string_agg(concat(a.r && b.r, a.r @> b.r, a.r <@ b.r, a.r << b.r, a.r >> b.r, a.r &< b.r, a.r &> b.r, a.r -|- b.r, a.r < b.r, a.r * b.r, range_merge(a.r, b.r)), ' ' ORDER BY a.r, b.r)) FROM span a, span b
  3c38020377f7bd280bed4932ce824f2d
CREATE TABLE spans AS SELECT DISTINCT multirange(a.r) - multirange(b.r) AS m FROM span a, span b
  SELECT 99
CREATE INDEX ON spans (m)
SELECT count(*), md5(string_agg(m::text, ' ' ORDER BY m)) FROM spans
  99|9b94a22199a24ada50e61a6821ad883f
SELECT md5(string_agg(concat(a.m && b.m, a.m @> b.m, a.m << b.m, a.m &< b.m, a.m &> b.m, a.m -|- b.m, a.m + b.m, a.m - b.m, a.m * b.m), ' ' ORDER BY a.m, b.m)) FROM spans a, spans b
  8821274025e1bb6f653263acc1866dbb
SELECT md5(string_agg(concat(m && r, m @> r, r @> m, r >> m, m -|- r, m @> 2.0, range_merge(m)), ' ' ORDER BY m, r)) FROM spans, span
  751a7f5fd5930d02feed8a07802f1696
SELECT int4range(1, 3) + '[3,5)', int4range(1, 5) - '[3,9)', int4range(1, 5) @> '[2,3)'
  [1,5)|[1,3)|t
SELECT int4range(1, 2) + int4range(3, 4)
  ERROR 22000
SELECT int4range(1, 9) - int4range(3, 4)
  ERROR 22000
SELECT int4range(1, 9) && int8range(3, 4)
  ERROR 42883
SELECT range_agg(r), range_intersect_agg(r) FROM (VALUES (int4range(1, 4)), (int4range(7, 9)), (NULL), (int4range(3, 5))) v (r)
  {[1,5),[7,9)}|empty
SELECT unnest('{[1,2),[5,6)}'::int4multirange)
  [1,2)
  [5,6)
SELECT numrange(1.0, 2) = numrange(1.00, 2.0), count(DISTINCT r) FROM (VALUES (numrange(1.0, 2)), (numrange(1.00, 2.0))) v (r)
  t|1
SELECT rngtypid::regtype, rngsubtype::regtype, rngmultitypid::regtype, typtype, typarray FROM pg_range JOIN pg_type t ON t.oid = rngtypid ORDER BY rngtypid
  int4range|integer|int4multirange|r|3905
  numrange|numeric|nummultirange|r|3907
  tsrange|timestamp without time zone|tsmultirange|r|3909
  tstzrange|timestamp with time zone|tstzmultirange|r|3911
  daterange|date|datemultirange|r|3913
  int8range|bigint|int8multirange|r|3927
CREATE FUNCTION get_width(anyrange) RETURNS anyelement LANGUAGE sql AS 'SELECT upper($1) - lower($1)'
SELECT get_width(int4range(1, 4)), get_width(numrange(0.5, 2))
  3|1.5
CREATE FUNCTION get_range(anyelement) RETURNS anyrange LANGUAGE sql AS 'SELECT NULL'
  ERROR 42P13
-- User-defined range types
CREATE TYPE floatrange AS RANGE (subtype = float8, subtype_diff = float8mi)
CREATE TYPE word AS RANGE (subtype = text, multirange_type_name = words, collation = "C")
CREATE TYPE wrong_difference AS RANGE (subtype = float8, subtype_diff = float4mi)
  ERROR 42883
CREATE TYPE no_subtype AS RANGE (subtype_diff = float8mi)
  ERROR 42601
SELECT floatrange(1, 2.5), floatrange(1, 2, '(]') @> 2::float8, '[1,2)'::floatrange * '[1.5,3)', lower(word('a', 'c')), words(word('a', 'c'), word('b', 'e')), pg_typeof(multirange(floatrange(1, 2)))
  [1,2.5)|t|[1.5,2)|a|{[a,e)}|floatmultirange
SELECT floatrange(2, 1)
  ERROR 22000
SELECT floatrange(1, 2) && numrange(1, 2)
  ERROR 42883
CREATE TABLE measured (id floatrange PRIMARY KEY, names words, history floatrange[], EXCLUDE USING gist (id WITH &&))
INSERT INTO measured VALUES ('[3,4)', '{[a,b)}', '{"[1,2)"}'), ('[1,2)', word('x', 'y')::words, NULL)
  INSERT 0 2
INSERT INTO measured VALUES ('[1.5,2.5)')
  ERROR 23P01
SELECT * FROM measured ORDER BY id
  [1,2)|{[x,y)}|NULL
  [3,4)|{[a,b)}|{"[1,2)"}
SELECT range_agg(id) FROM measured
  {[1,2),[3,4)}
SELECT rngtypid::regtype, rngsubtype::regtype, rngmultitypid::regtype FROM pg_range WHERE rngtypid > 16000 ORDER BY rngtypid::regtype::text
  floatrange|double precision|floatmultirange
  word|text|words
ALTER TYPE word RENAME TO text_span
SELECT pg_typeof(word('a', 'b'))
  text_span
DROP TYPE words
  ERROR 2BP01
DROP FUNCTION floatrange(float8, float8)
  ERROR 2BP01
DROP TYPE floatrange
  ERROR 2BP01
DROP TYPE text_span CASCADE
SELECT * FROM measured ORDER BY id
  [1,2)|NULL
  [3,4)|{"[1,2)"}
SELECT count(*) FROM pg_proc WHERE proname IN ('word', 'words')
  0
