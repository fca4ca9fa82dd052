-- The functions behind the JSON operators.
SELECT jsonb_array_element('[1, {"a": 2}]', 1), jsonb_array_element_text('["x"]', -1), json_array_element('[1, 2]', 5), json_array_element_text('["x"]', 0)
  {"a": 2}|x|NULL|x
SELECT jsonb_object_field('{"a": "b"}', 'a'), jsonb_object_field_text('{"a": "b"}', 'a'), json_object_field('{"a": [1]}', 'a'), json_object_field_text('{"a": null}', 'a')
  "b"|b|[1]|NULL
SELECT jsonb_contains('[1, 2]', '[1]'), jsonb_contained('[1, 2]', '[1]'), jsonb_delete_path('{"a": {"b": 1}}', '{a,b}')
  t|f|{"a": {}}
