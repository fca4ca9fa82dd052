-- A subquery that filters sorted rows keeps their order, in memory and in a temporary file.
CREATE TABLE event (id int PRIMARY KEY, shipment_id int, status text)
INSERT INTO event SELECT n, n % 3, 'status' || n FROM generate_series(1, 3000) n
  INSERT 0 3000
CREATE VIEW newest_event AS SELECT * FROM event ORDER BY -id
SELECT n, (SELECT status FROM newest_event WHERE shipment_id = n LIMIT 1) FROM generate_series(0, 2) n
  0|status3000
  1|status2998
  2|status2999
SELECT n, (SELECT array_agg(item) FROM unnest('{3, 1, 2, 5}'::int[]) item WHERE item % 2 = n) FROM generate_series(0, 1) n
  0|{2}
  1|{3,1,5}
SET work_mem = '64kB'
SELECT n, (SELECT md5(string_agg(status, ',')) FROM newest_event WHERE shipment_id = n) FROM generate_series(0, 2) n
  0|0ddf20f4eae85b05ba34f282f2e36b15
  1|5363050b561a1088adbbcb345fb6d5f2
  2|1409be59cbc7a4f8fcaebe482ccdfe4e
-- Each record in a temporary file keeps its own fields.
SELECT to_json(items) FROM (SELECT id, ARRAY[a] AS items FROM (SELECT id, status FROM event) a UNION ALL SELECT 9000 - number, ARRAY[b] FROM (SELECT id AS number, status AS port FROM event) b) u ORDER BY id OFFSET 5999
  [{"number":1,"port":"status1"}]
SELECT to_json(items) FROM (SELECT id, ARRAY[ROW(id, status)] AS items FROM event UNION ALL SELECT 9000 - id, ARRAY[ROW(status, id), NULL] FROM event) u ORDER BY id OFFSET 5999
  [{"f1":"status1","f2":1},null]
SELECT to_json(item) FROM (SELECT id, ROW(id, status) AS item FROM event UNION ALL SELECT 9000 - id, ROW(status, ARRAY[ROW(id)], NULL, ROW()) FROM event) u ORDER BY id OFFSET 5999
  {"f1":"status1","f2":[{"f1":1}],"f3":null,"f4":{}}
