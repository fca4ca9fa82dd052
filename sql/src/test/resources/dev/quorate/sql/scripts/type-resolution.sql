-- NULLIF keeps the type of a date or timestamp.
SET TimeZone = 'Asia/Tokyo'
SELECT NULLIF(date '2024-03-10', timestamptz '2024-01-01'), NULLIF(date '2024-03-10', timestamp '2024-03-10'), NULLIF(date '2024-03-10', NULL::timestamp)
  2024-03-10|NULL|2024-03-10
SELECT NULLIF(timestamp '2024-03-10', timestamptz '2024-03-10 00:00+00'), NULLIF(timestamp '2024-03-10', timestamptz '2024-03-10 00:00+09'), NULLIF(NULL::date, now())
  2024-03-10 00:00:00|NULL|NULL
-- A simple CASE resolves the equality of each branch by itself.
SELECT CASE 'a '::varchar WHEN 'a'::char(2) THEN 'equal' ELSE 'other' END, CASE 'a'::char(2) WHEN 'a '::text THEN 'equal' ELSE 'other' END
  equal|other
SELECT CASE 'a '::varchar WHEN 'a'::text THEN 'text' WHEN 'a'::char(2) THEN 'char' END
  char
SELECT CASE 9007199254740993 WHEN 0::float8 THEN 'zero' WHEN 9007199254740992 THEN 'rounded' ELSE 'exact' END
  exact
SELECT CASE 1::int2 WHEN 5000000000 THEN 'large' WHEN 1 THEN 'one' END, CASE 0.1::real WHEN 0.1 THEN 'equal' ELSE 'other' END, CASE 16777217 WHEN 16777216::real THEN 'rounded' ELSE 'exact' END
  one|other|exact
-- The elements of a VARIADIC array have one type.
SELECT jsonb_build_array(VARIADIC ARRAY['1', 2]), concat_ws(',', VARIADIC ARRAY[date '2024-03-10', timestamp '2024-03-10', NULL])
  [1, 2]|2024-03-10 00:00:00,2024-03-10 00:00:00
SELECT concat(VARIADIC ARRAY[1, true])
  ERROR 42804
SELECT count(DISTINCT VARIADIC ARRAY[1])
  ERROR 42601
SELECT concat(ALL 1, VARIADIC ARRAY[1])
  ERROR 42601
-- A date is not an interval.
SELECT '2024-03-10' - interval '1 day'
  ERROR 22007
SELECT interval '2024-03 -10', interval '1-2+3'
  2024 years 3 mons -00:00:10|1 year 2 mons 00:00:03
SELECT interval '1-10-3 days'
  ERROR 22007
SELECT interval '-1-2-3'
  ERROR 22007
-- Which of several equal values, or of several types and offsets, is used.
SELECT kg FROM (VALUES (2)) a (kg) JOIN (VALUES (2.00)) b (kg) USING (kg)
  2.00
SELECT kg FROM (VALUES (2)) a (kg) LEFT JOIN (VALUES (2.00)) b (kg) USING (kg)
  2
SELECT kg FROM (VALUES (2)) a (kg) JOIN (VALUES (2::numeric(5, 2))) b (kg) USING (kg)
  2
SELECT kg FROM (VALUES (2.0)) a (kg) JOIN (VALUES (2.00)) b (kg) USING (kg)
  2.0
SELECT kg, count(*) FROM (VALUES (2::numeric(5, 1))) a (kg) NATURAL JOIN (VALUES (2.00)) b (kg) GROUP BY kg
  2.00|1
SELECT octet_length(code) FROM (VALUES ('a'::char(3))) a (code) JOIN (VALUES ('a'::bpchar)) b (code) USING (code)
  1
SELECT span FROM (VALUES ('1 day'::interval(0))) a (span) JOIN (VALUES (interval '24 hours')) b (span) USING (span)
  24:00:00
SELECT (SELECT count(*) FROM (VALUES (0.1::real)) s (kg) WHERE kg IN (a, b)) FROM (VALUES (0.1, 0.2)) o (a, b)
  1
SELECT (SELECT count(*) FROM (VALUES (0.1::real)) s (kg) WHERE kg NOT IN (0.1, b)) FROM (VALUES (0.1, 0.2)) o (a, b)
  0
SELECT (SELECT count(*) FROM (VALUES (0.1::real, 0.2)) s (kg, b) WHERE kg IN (a, b)) FROM (VALUES (0.1)) o (a)
  0
SELECT (SELECT '1' IN (a, b)), (SELECT '1.5' IN (a, c)) FROM (VALUES (2, '1', 1.5)) o (a, b, c)
  t|t
SELECT count(*) FROM (VALUES (0.1::real)) s (kg) JOIN (VALUES (0.1, 0.2)) o (a, b) ON kg IN (a, b)
  0
SELECT found FROM (VALUES (0.1, 0.2)) o (a, b), LATERAL (SELECT 0.1::real IN (a, b)) s (found)
  t
SELECT found FROM (VALUES (0.1, 0.2)) o (a, b), unnest(ARRAY[0.1::real IN (a, b)]) found
  f
SELECT octet_length(max(c)), octet_length(min(c)), max(n), min(n) FROM (VALUES ('a '::bpchar, 1.0), ('a', 1.00)) v (c, n)
  2|2|1.00|1.00
SELECT '2024-11-03 01:30 America/New_York'::timetz
  01:30:00-05
