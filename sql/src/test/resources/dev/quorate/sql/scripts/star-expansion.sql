-- A star in VALUES, ROW or SET stands for its columns, unless a cast or a call encloses it.
CREATE TABLE product (sku text PRIMARY KEY, name text, stock bigint DEFAULT 9, tags text[])
CREATE TABLE incoming (sku text, unused int, name text, stock int)
ALTER TABLE incoming DROP unused
INSERT INTO incoming VALUES ('A', 'bolt', 40), ('B', 'hinge', 7)
  INSERT 0 2
MERGE INTO product p USING incoming i ON p.sku = i.sku WHEN NOT MATCHED AND i.sku = 'A' THEN INSERT VALUES (i.*) WHEN NOT MATCHED THEN INSERT (tags, sku, name, stock) VALUES ('{new}', (i).*)
  MERGE 2
MERGE INTO product p USING (SELECT 'C' AS x, 'nut' AS x) i ON false WHEN NOT MATCHED THEN INSERT VALUES (i.*, DEFAULT)
  MERGE 1
MERGE INTO product p USING incoming i ON false WHEN NOT MATCHED THEN INSERT (sku) VALUES (i.*)
  ERROR 42601
INSERT INTO product VALUES ((ROW('D'::text, 'pin'::text)).*), ('E', 'rivet')
  INSERT 0 2
INSERT INTO product VALUES ((ROW('F'::text, 'pin'::text)).*), ('G')
  ERROR 42601
INSERT INTO product VALUES (product.*)
  ERROR 42P01
SELECT * FROM product ORDER BY sku
  A|bolt|40|NULL
  B|hinge|7|{new}
  C|nut|9|NULL
  D|pin|9|NULL
  E|rivet|9|NULL
-- SET
UPDATE product p SET (sku, name, stock) = ROW(v.*) FROM (VALUES ('A', 'screw', 1)) v WHERE p.sku = v.column1 RETURNING p.*
  A|screw|1|NULL
  UPDATE 1
UPDATE product p SET (tags[2], name, stock) = (v.*, DEFAULT) FROM (VALUES ('B', 'latch')) v WHERE p.sku = v.column1 RETURNING p.*
  B|latch|9|{new,B}
  UPDATE 1
UPDATE product p SET (name) = ROW(v.*) FROM (VALUES ('C')) v WHERE p.sku = v.column1 RETURNING p.name
  C
  UPDATE 1
UPDATE product p SET name = ROW(v.*) FROM (VALUES ('C')) v WHERE p.sku = v.column1 RETURNING p.name
  (C)
  UPDATE 1
UPDATE product p SET (name) = ROW(i.*) FROM incoming i
  ERROR 42601
UPDATE product p SET (name, stock) = ROW(i.*, 1) FROM incoming i
  ERROR 42601
UPDATE product p SET (sku, name, stock) = (i.*) FROM incoming i
  ERROR 0A000
INSERT INTO product VALUES ('A', 'bolt', 55) ON CONFLICT (sku) DO UPDATE SET (sku, name, stock, tags) = ROW(excluded.*) RETURNING *
  A|bolt|55|NULL
  INSERT 0 1
MERGE INTO product p USING incoming i ON p.sku = i.sku WHEN MATCHED THEN UPDATE SET (sku, name, stock) = ROW((i).*)
  MERGE 2
SELECT * FROM product ORDER BY sku
  A|bolt|40|NULL
  B|hinge|7|{new,B}
  C|(C)|9|NULL
  D|pin|9|NULL
  E|rivet|9|NULL
-- Queries
SELECT v.* FROM incoming i, LATERAL (VALUES (i.*), ('Z', 'other', 0.5)) v ORDER BY 1
  A|bolt|40
  B|hinge|7
  Z|other|0.5
  Z|other|0.5
SELECT v.* FROM incoming i, LATERAL (VALUES (1, (i).*)) v ORDER BY 2
  1|A|bolt|40
  1|B|hinge|7
SELECT v.* FROM incoming i, LATERAL (VALUES (i.*::text, to_json(i.*), i)) v ORDER BY 1
  (A,bolt,40)|{"sku":"A","name":"bolt","stock":40}|(A,bolt,40)
  (B,hinge,7)|{"sku":"B","name":"hinge","stock":7}|(B,hinge,7)
SELECT (VALUES (i.*)) FROM incoming i
  ERROR 42601
SELECT sku FROM incoming i WHERE ('A', 'bolt', 40) IN (VALUES (i.*))
  A
SELECT sku FROM incoming i WHERE ROW(i.*) IN (SELECT sku, name, stock FROM product) AND ROW(i.*) > ('A', 'bolt', 40)
  B
SELECT sku FROM incoming i WHERE ROW(i.*) IN (('A', 'bolt', 40), ('A', 'bolt', 41)) AND ROW(i.*) IS DISTINCT FROM ('A', NULL, 1)
  A
-- A view keeps the columns that the star had.
CREATE VIEW expanded AS SELECT v.* FROM incoming i, LATERAL (VALUES (i.*, true)) v
ALTER TABLE incoming ADD note text
ALTER TABLE incoming DROP stock
  ERROR 2BP01
SELECT * FROM expanded ORDER BY 1
  A|bolt|40|t
  B|hinge|7|t
