-- A view keeps the columns that it takes from a function when their row type changes.
CREATE TABLE stop (id int, name text, spare int)
INSERT INTO stop VALUES (1, 'dock', 0)
  INSERT 0 1
CREATE TABLE zone (code int, label text)
INSERT INTO zone VALUES (7, 'north')
  INSERT 0 1
CREATE FUNCTION list_stops() RETURNS SETOF stop LANGUAGE sql AS 'TABLE stop'
CREATE VIEW starred AS SELECT * FROM list_stops()
CREATE VIEW numbered AS SELECT s.name, ordinality FROM list_stops() WITH ORDINALITY s
CREATE VIEW correlated AS SELECT (SELECT max(code) + max(id) FROM list_stops()) AS total FROM zone
CREATE VIEW outer_name AS SELECT (SELECT label || name FROM list_stops() AS s (one)) AS text FROM zone
CREATE VIEW whole AS SELECT to_json(s) FROM list_stops() s
CREATE MATERIALIZED VIEW stored AS SELECT * FROM list_stops() s, zone
  SELECT 1
ALTER TABLE stop ADD code int DEFAULT 100, ADD label text DEFAULT 'south'
ALTER TABLE stop RENAME name TO title
ALTER TABLE stop RENAME spare TO name
REFRESH MATERIALIZED VIEW stored
SELECT to_json(starred) FROM starred
  {"id":1,"name":"dock","spare":0}
TABLE numbered
  dock|1
TABLE correlated
  8
TABLE outer_name
  northdock
TABLE whole
  {"id":1,"title":"dock","name":0,"code":100,"label":"south"}
TABLE stored
  1|dock|0|7|north
ALTER TABLE stop DROP name
  ERROR 2BP01
DROP VIEW starred
DROP MATERIALIZED VIEW stored
ALTER TABLE stop DROP name, DROP code
ALTER TABLE stop DROP title
  ERROR 2BP01
TABLE numbered
  dock|1
TABLE correlated
  8
TABLE outer_name
  northdock
TABLE whole
  {"id":1,"title":"dock","label":"south"}
-- A whole row WITH ORDINALITY is a record of the columns that the view was created with.
CREATE TABLE crate (id int)
INSERT INTO crate VALUES (5)
  INSERT 0 1
CREATE FUNCTION list_crates(int) RETURNS SETOF crate LANGUAGE sql AS 'SELECT * FROM crate WHERE id >= $1'
CREATE VIEW crate_text AS SELECT c::text FROM list_crates(0) WITH ORDINALITY c
CREATE VIEW crate_json AS SELECT low, to_json(list_crates.*), id FROM (VALUES (1), (9)) AS lows (low) LEFT JOIN list_crates(low) WITH ORDINALITY ON true
ALTER TABLE crate ADD weight int DEFAULT 7
ALTER TABLE crate ADD low int, ADD ordinality int
TABLE crate_text
  (5,1)
TABLE crate_json ORDER BY low
  1|{"id":5,"ordinality":1}|5
  9|NULL|NULL
