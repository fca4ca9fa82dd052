-- Assignment to jsonb subscripts
CREATE TABLE document (id int PRIMARY KEY, body jsonb)
INSERT INTO document VALUES (1, '{"a": {"b": [1, 2]}, "s": 1, "n": null}'), (2, NULL), (3, NULL), (4, '[]'), (5, '7'), (6, NULL)
  INSERT 0 6
UPDATE document SET body['k'] = '"v"', body['a']['b'][-1] = '3' WHERE id = 1 RETURNING body
  {"a": {"b": [1, 3]}, "k": "v", "n": null, "s": 1}
  UPDATE 1
UPDATE document SET body['a']['b'][4] = NULL WHERE id = 1 RETURNING body['a']
  {"b": [1, 3, null, null, null]}
  UPDATE 1
UPDATE document SET body['x']['y'][1]['z'] = to_jsonb(id) WHERE id = 1 RETURNING body['x']
  {"y": [null, {"z": 1}]}
  UPDATE 1
UPDATE document SET body[0] = 'true', body['p']['1'] = '1' WHERE id = 1 RETURNING body - 'a' - 'x'
  {"0": true, "k": "v", "n": null, "p": [null, 1], "s": 1}
  UPDATE 1
UPDATE document SET body['q'][-1] = '1' WHERE id = 1 RETURNING body['q']
  [1]
  UPDATE 1
UPDATE document SET body['s']['t'] = '1' WHERE id = 1
  ERROR 22023
UPDATE document SET body['n']['t'] = '1' WHERE id = 1
  ERROR 22023
UPDATE document SET body['a']['b'][-9] = '1' WHERE id = 1
  ERROR 22023
UPDATE document SET body['a']['b']['c'] = '1' WHERE id = 1
  ERROR 22P02
UPDATE document SET body[NULL] = '1' WHERE id = 1
  ERROR 22004
UPDATE document SET body['k'] = 1 WHERE id = 1
  ERROR 42804
UPDATE document SET body[true] = '1' WHERE id = 1
  ERROR 42804
UPDATE document SET body['k' || id] = '1' WHERE id = 2 RETURNING body
  {"k2": 1}
  UPDATE 1
UPDATE document SET body[id - 2] = '1' WHERE id = 3 RETURNING body
  [null, 1]
  UPDATE 1
UPDATE document SET body[1]['k'] = '1' WHERE id = 4 RETURNING body
  [null, {"k": 1}]
  UPDATE 1
UPDATE document SET body['k'] = '1' WHERE id = 5
  ERROR 22023
UPDATE document SET body['0'] = '1' WHERE id = 6 RETURNING body
  {"0": 1}
  UPDATE 1
INSERT INTO document VALUES (2, '5') ON CONFLICT (id) DO UPDATE SET body['new'] = excluded.body RETURNING body
  {"k2": 1, "new": 5}
  INSERT 0 1
-- Rows of a table from JSON
CREATE TABLE parcel (id int PRIMARY KEY, removed int, weight numeric(5, 2), tags text[], extra jsonb, label varchar(3) DEFAULT 'x')
ALTER TABLE parcel DROP removed
INSERT INTO parcel SELECT * FROM json_populate_recordset(NULL::parcel, '[{"id": 1, "weight": 3, "tags": ["a", null], "extra": {"k": 1}, "unknown": 1}, {"id": "2", "extra": null}]') RETURNING *
  1|3.00|{a,NULL}|{"k": 1}|NULL
  2|NULL|NULL|NULL|NULL
  INSERT 0 2
SELECT p.id, p.label FROM jsonb_populate_record(NULL::parcel, '{"id": 3, "label": "abc"}') p
  3|abc
SELECT first FROM json_populate_record(NULL::parcel, '{"id": 3}') p (first)
  3
SELECT * FROM jsonb_populate_record(NULL::parcel, NULL)
  NULL|NULL|NULL|NULL|NULL
SELECT * FROM jsonb_populate_recordset(NULL::parcel, NULL)
SELECT * FROM jsonb_populate_record(NULL::parcel, '{"label": "abcd"}')
  ERROR 22001
SELECT * FROM jsonb_populate_record(NULL::parcel, '[]')
  ERROR 22023
SELECT * FROM jsonb_populate_recordset(NULL::parcel, '{}')
  ERROR 22023
SELECT * FROM jsonb_populate_record(NULL::missing, '{}')
  ERROR 42704
UPDATE parcel SET weight = p.weight FROM jsonb_populate_recordset(NULL::parcel, '[{"id": 2, "weight": 1.005}]') p WHERE p.id = parcel.id RETURNING parcel.weight
  1.01
  UPDATE 1
SELECT copy.tags FROM parcel, jsonb_populate_record(NULL::parcel, to_jsonb(parcel)) copy ORDER BY parcel.id
  {a,NULL}
  NULL
CREATE TABLE single (id int)
SELECT p.id FROM jsonb_populate_record(NULL::single, '{"id": 1}') p
  1
-- Null keys.
SELECT json_build_object(NULL::text, 1)
  ERROR 22023
SELECT jsonb_build_object(NULL::text, 1)
  ERROR 22023
SELECT json_object_agg(NULL::text, 1)
  ERROR 22023
SELECT jsonb_object_agg(NULL::text, 1)
  ERROR 22023
SELECT json_object(ARRAY[NULL, 'a'])
  ERROR 22004
SELECT jsonb_object(ARRAY[NULL], ARRAY['a'])
  ERROR 22004
-- An escape that text cannot hold fails the functions that decode strings, wherever it is.
SELECT json '{"a": ["\udc01"], "b": 2}' -> 'b'
  ERROR 22P02
SELECT json '["\u0000", 2]' ->> 1
  ERROR 22P05
SELECT json '{"a": "\ud801x", "b": 2}' #>> '{b}'
  ERROR 22P02
SELECT json_object_keys('{"a": "\ud801"}')
  ERROR 22P02
SELECT json_each('{"a": "\ud801"}')
  ERROR 22P02
SELECT json_array_elements_text('[["\ud801"]]')
  ERROR 22P02
SELECT b FROM json_to_record('{"a": "\ud801", "b": 2}') r (b int)
  ERROR 22P02
SELECT json_array_length('["\ud801"]'), json_array_elements('["\ud801"]'), json '["\ud801\udc01", "\\ud801", 2]' ->> 2
  1|"\ud801"|2
