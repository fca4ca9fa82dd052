-- A built-in function takes the elements of any array after VARIADIC.
CREATE TABLE input (id int, words text[], numbers int[])
INSERT INTO input VALUES (1, '{a,b}', '{1,NULL}'), (2, '{}', '{}'), (3, NULL, NULL), (4, '{{a,b},{c,d}}', '{{1,2},{3,4}}')
  INSERT 0 4
SELECT concat(VARIADIC words), concat_ws('-', VARIADIC numbers), num_nulls(VARIADIC numbers), num_nonnulls(VARIADIC words) FROM input ORDER BY id
  ab|1|1|2
  ||0|0
  NULL|NULL|NULL|NULL
  abcd|1-2-3-4|0|4
SELECT json_build_array(VARIADIC numbers), jsonb_build_object(VARIADIC words), json_build_object(VARIADIC words) FROM input ORDER BY id
  [1, null]|{"a": "b"}|{"a" : "b"}
  []|{}|{}
  NULL|NULL|NULL
  [1, 2, 3, 4]|{"a": "b", "c": "d"}|{"a" : "b", "c" : "d"}
SELECT jsonb_extract_path('{"a": {"b": 7}}', VARIADIC words), json_extract_path_text('{"a": {"b": 7}}', VARIADIC words::varchar[]) FROM input ORDER BY id
  7|7
  {"a": {"b": 7}}|{"a": {"b": 7}}
  NULL|NULL
  NULL|NULL
SELECT format('%I=%L', VARIADIC words) FROM input WHERE id IN (1, 4) ORDER BY id
  a='b'
  a='b'
SELECT format('none', VARIADIC words), format(NULL, VARIADIC words) FROM input ORDER BY id
  none|NULL
  none|NULL
  none|NULL
  none|NULL
SELECT format('%s', VARIADIC words) FROM input WHERE id = 3
  ERROR 22023
SELECT jsonb_extract_path_text('{"a": 1}', VARIADIC '{a}'), concat(VARIADIC ARRAY[ARRAY[1, 2], ARRAY[3, 4]])
  1|1234
SELECT concat(VARIADIC 1)
  ERROR 42804
SELECT lower(VARIADIC words) FROM input
  ERROR 42883
CREATE VIEW joined AS SELECT id, concat_ws(',', VARIADIC words) FROM input
SELECT * FROM joined ORDER BY id
  1|a,b
  2|
  3|NULL
  4|a,b,c,d
