-- MERGE
CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL CHECK (quantity >= 0), note text DEFAULT 'new' UNIQUE, doubled int GENERATED ALWAYS AS (quantity * 2) STORED)
CREATE TABLE delta (id int, change int)
INSERT INTO stock VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')
  INSERT 0 3
INSERT INTO delta VALUES (1, 5), (2, -20), (4, 7), (5, -1), (NULL, 0)
  INSERT 0 5
MERGE INTO stock s USING delta d ON s.id = d.id WHEN MATCHED AND s.quantity + d.change = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET quantity = quantity + change WHEN NOT MATCHED AND d.change > 0 THEN INSERT (id, quantity) VALUES (d.id, d.change) WHEN NOT MATCHED THEN DO NOTHING
  MERGE 3
SELECT * FROM stock ORDER BY id
  1|15|a|30
  3|30|c|60
  4|7|new|14
MERGE INTO stock USING (VALUES (1), (1)) v (id) ON stock.id = v.id WHEN MATCHED THEN UPDATE SET quantity = 0
  ERROR 21000
MERGE INTO stock USING (VALUES (1), (1)) v (id) ON stock.id = v.id WHEN MATCHED THEN DELETE
  ERROR 21000
MERGE INTO stock USING (VALUES (1, true), (1, false)) v (id, flag) ON stock.id = v.id WHEN MATCHED AND flag THEN UPDATE SET quantity = 1 WHEN MATCHED THEN DO NOTHING
  MERGE 1
MERGE INTO stock USING (VALUES (9), (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1, NULL)
  ERROR 23505
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1)
  ERROR 23505
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, -1, NULL)
  ERROR 23514
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
  ERROR 23502
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, quantity)
  ERROR 42703
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1, 'x', 2)
  ERROR 428C9
MERGE INTO stock USING (VALUES (9)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1), (8, 1)
  ERROR 42601
MERGE INTO stock USING (VALUES (9)) v (id) ON id = 1 WHEN MATCHED THEN DELETE
  ERROR 42702
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE
  ERROR 42712
MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND change > 0 THEN DELETE
  ERROR 42601
MERGE INTO stock USING delta ON true WHEN NOT MATCHED THEN DELETE
  ERROR 42601
MERGE INTO stock USING delta ON true WHEN MATCHED AND count(*) > 0 THEN DELETE
  ERROR 42803
MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE RETURNING *
  ERROR 42601
WITH m AS (MERGE INTO stock USING delta ON true WHEN MATCHED THEN DELETE) SELECT 1
  ERROR 0A000
-- Sources: a CTE, a join, the target itself, and conditions that no index serves
WITH big AS (SELECT n AS id FROM generate_series(1, 2000) n) MERGE INTO stock s USING big ON s.id = big.id WHEN MATCHED THEN UPDATE SET (quantity, note) = (SELECT s.quantity + big.id, 'm' || big.id) WHEN NOT MATCHED THEN INSERT VALUES (id, (SELECT count(*) FROM delta WHERE delta.id <= big.id), DEFAULT || '')
  ERROR 42601
WITH big AS (SELECT n AS id FROM generate_series(1, 2000) n) MERGE INTO stock s USING big ON s.id = big.id WHEN MATCHED THEN UPDATE SET (quantity, note) = (SELECT s.quantity + big.id, 'm' || big.id) WHEN NOT MATCHED THEN INSERT VALUES (id, (SELECT count(*) FROM delta WHERE delta.id <= big.id), 'n' || id)
  MERGE 2000
SELECT count(*), sum(quantity), sum(doubled), min(note) FROM stock
  2000|8032|16064|m1
MERGE INTO stock s USING stock other ON s.id = other.id + 1000 WHEN MATCHED THEN UPDATE SET quantity = other.quantity + 1 WHEN NOT MATCHED THEN INSERT VALUES (other.id + 1000, other.quantity, NULL)
  MERGE 2000
SELECT count(*), sum(quantity) FROM stock
  3000|13064
MERGE INTO stock s USING delta d JOIN (VALUES (1), (4)) v (id) ON v.id = d.id ON s.note = 'm' || d.id WHEN MATCHED THEN UPDATE SET id = -s.id
  MERGE 2
MERGE INTO stock s USING (SELECT n FROM generate_series(1, 3000) n) g ON s.id + 0 = g.n * 2 AND s.quantity > 4 WHEN MATCHED AND EXISTS (SELECT FROM delta WHERE change = s.quantity) THEN DELETE WHEN NOT MATCHED AND n < 3 THEN INSERT VALUES (n + 9000, 0, NULL)
  MERGE 500
SELECT count(*), sum(id), sum(quantity) FROM stock
  2504|3770999|10574
MERGE INTO stock s USING (SELECT 1) one ON false WHEN NOT MATCHED THEN INSERT VALUES (-9, 0, NULL) WHEN MATCHED THEN DELETE
  MERGE 1
MERGE INTO stock s USING (SELECT 1) one ON s.id = -9 WHEN MATCHED THEN UPDATE SET note = DEFAULT
  MERGE 1
SELECT * FROM stock WHERE id < 0 ORDER BY id
  -9|0|new|0
  -4|11|m4|22
  -1|2|m1|4
-- A table with no key, identity columns and foreign keys
MERGE INTO delta USING (VALUES (1), (77)) v (id) ON delta.id = v.id WHEN MATCHED THEN UPDATE SET change = 100 WHEN NOT MATCHED THEN INSERT VALUES (v.id)
  MERGE 2
SELECT * FROM delta ORDER BY id
  1|100
  2|-20
  4|7
  5|-1
  77|NULL
  NULL|0
CREATE TABLE line (id int GENERATED ALWAYS AS IDENTITY, stock_id int REFERENCES stock ON DELETE CASCADE)
MERGE INTO line USING (VALUES (-9), (-4)) v (id) ON false WHEN NOT MATCHED THEN INSERT (stock_id) VALUES (v.id)
  MERGE 2
MERGE INTO line USING (VALUES (-1)) v (id) ON false WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (50, v.id)
  MERGE 1
MERGE INTO line USING (VALUES (-100)) v (id) ON false WHEN NOT MATCHED THEN INSERT (stock_id) VALUES (v.id)
  ERROR 23503
MERGE INTO stock USING (VALUES (-9)) v (id) ON stock.id = v.id WHEN MATCHED THEN DELETE
  MERGE 1
SELECT * FROM line ORDER BY id
  2|-4
  50|-1
