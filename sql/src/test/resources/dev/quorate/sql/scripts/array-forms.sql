-- A vector is one element of an array.
SELECT ARRAY['1 2'::int2vector, '3'], pg_typeof(ARRAY['1 2'::oidvector]), ARRAY['4 5']::int2vector[], '{"6 7",NULL}'::oidvector[]
  {"1 2",3}|oidvector[]|{"4 5"}|{"6 7",NULL}
SELECT v, v[0], pg_typeof(v) FROM unnest(ARRAY(SELECT '8 9'::int2vector UNION ALL SELECT '7')) v
  8 9|8|int2vector
  7|7|int2vector
SELECT (ARRAY['1 2'::int2vector])[1]
  1 2
SELECT ARRAY['1 2'::int2vector]::int2vector[], ARRAY['1 2'::int2vector::int2[]]
  {"1 2"}|[1:1][0:1]={{1,2}}
-- The dimensions of array_fill.
SELECT array_fill(0, ARRAY[[2, 3]])
  ERROR 2202E
SELECT array_fill(0, ARRAY[2, 3], ARRAY[[1], [1]])
  ERROR 2202E
-- An untyped operand that is compared with a vector has the vector's format.
SELECT '1 2'::oidvector = '1 2', '3' < '1 2'::int2vector, '1 2'::oidvector IN ('3', '1 2'), '1 2'::int2vector NOT IN ('1', '2')
  t|f|t|t
SELECT '1 2'::oidvector = ANY (ARRAY['3'::oidvector, '1 2']), '1 2'::oidvector = ANY ('{"1 3",2}'), '1 2' <> ALL (ARRAY['1 2'::oidvector])
  t|f|f
