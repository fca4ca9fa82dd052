-- CREATE TABLE (LIKE ...) and SELECT INTO
CREATE TABLE parent (id int PRIMARY KEY)
CREATE TABLE original (gone int, id bigint GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY, number serial, code varchar(3) NOT NULL DEFAULT 'abc' UNIQUE, price numeric(5, 2) CONSTRAINT positive CHECK (price > 0), total numeric GENERATED ALWAYS AS (price * 2) STORED, parent_id int REFERENCES parent)
ALTER TABLE original DROP gone
CREATE INDEX by_code ON original (lower(code), price DESC) WHERE price > 1
COMMENT ON COLUMN original.code IS 'the code'
COMMENT ON INDEX by_code IS 'the index'
CREATE TABLE plain (first int, LIKE original, last int DEFAULT 1)
CREATE TABLE whole (extra text, LIKE original INCLUDING ALL)
CREATE TABLE most (LIKE original INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY, UNIQUE (number))
SELECT table_name, column_name, ordinal_position, data_type, is_nullable, column_default IS NOT NULL, is_identity, is_generated FROM information_schema.columns WHERE table_name IN ('plain', 'whole', 'most') ORDER BY 1, 3
  most|id|1|bigint|NO|f|NO|NEVER
  most|number|2|integer|NO|t|NO|NEVER
  most|code|3|character varying|NO|t|NO|NEVER
  most|price|4|numeric|YES|f|NO|NEVER
  most|total|5|numeric|YES|f|NO|ALWAYS
  most|parent_id|6|integer|YES|f|NO|NEVER
  plain|first|1|integer|YES|f|NO|NEVER
  plain|id|2|bigint|NO|f|NO|NEVER
  plain|number|3|integer|NO|f|NO|NEVER
  plain|code|4|character varying|NO|f|NO|NEVER
  plain|price|5|numeric|YES|f|NO|NEVER
  plain|total|6|numeric|YES|f|NO|NEVER
  plain|parent_id|7|integer|YES|f|NO|NEVER
  plain|last|8|integer|YES|t|NO|NEVER
  whole|extra|1|text|YES|f|NO|NEVER
  whole|id|2|bigint|NO|f|YES|NEVER
  whole|number|3|integer|NO|t|NO|NEVER
  whole|code|4|character varying|NO|t|NO|NEVER
  whole|price|5|numeric|YES|f|NO|NEVER
  whole|total|6|numeric|YES|f|NO|ALWAYS
  whole|parent_id|7|integer|YES|f|NO|NEVER
SELECT conrelid::regclass::text, conname, contype, conkey FROM pg_constraint WHERE conrelid::regclass::text IN ('plain', 'whole', 'most') ORDER BY 1, 2
  most|most_number_key|u|{2}
  most|positive|c|{4}
  whole|positive|c|{5}
  whole|whole_code_key|u|{4}
  whole|whole_pkey|p|{2}
SELECT indexname FROM pg_indexes WHERE tablename IN ('plain', 'whole', 'most') ORDER BY 1
  most_number_key
  whole_code_key
  whole_lower_price_idx
  whole_pkey
SELECT col_description('whole'::regclass, 4), col_description('plain'::regclass, 4), obj_description('whole_lower_price_idx'::regclass, 'pg_class')
  the code|NULL|the index
INSERT INTO original (price) VALUES (1) RETURNING *
  10|1|abc|1.00|2.00|NULL
  INSERT 0 1
INSERT INTO whole (price, parent_id) VALUES (2, 99) RETURNING *
  NULL|10|2|abc|2.00|4.00|99
  INSERT 0 1
INSERT INTO whole (code, price) VALUES ('x', 3) RETURNING *
  NULL|15|3|x|3.00|6.00|NULL
  INSERT 0 1
INSERT INTO whole (price) VALUES (2)
  ERROR 23505
INSERT INTO whole (code, price) VALUES ('y', -2)
  ERROR 23514
INSERT INTO plain (id, number, code, price, total) VALUES (1, 1, 'a', -1, 7) RETURNING *
  NULL|1|1|a|-1.00|7|NULL|1
  INSERT 0 1
INSERT INTO plain (id, number) VALUES (1, 1)
  ERROR 23502
SELECT id FROM whole WHERE lower(code) = 'x' AND price > 1
  15
DROP TABLE original
  ERROR 2BP01
CREATE TABLE bad (LIKE original, LIKE parent)
  ERROR 42701
CREATE TABLE bad (LIKE original INCLUDING INDEXES, PRIMARY KEY (code))
  ERROR 42P16
CREATE TABLE bad (LIKE missing)
  ERROR 42P01
CREATE TABLE bad (LIKE by_code)
  ERROR 42809
CREATE TABLE bad (LIKE original_number_seq)
  ERROR 42809
CREATE TABLE bad (LIKE original INCLUDING NOTHING)
  ERROR 42601
CREATE VIEW cheap AS SELECT id, code FROM whole WHERE price < 3
CREATE TABLE from_view (LIKE cheap INCLUDING ALL)
INSERT INTO from_view VALUES (NULL, 'toolong')
  ERROR 22001
SELECT id, price * 2 AS doubled INTO selected FROM whole UNION ALL SELECT 0, 0
  SELECT 3
WITH recent AS (SELECT * FROM selected WHERE id > 0) SELECT count(*) INTO TABLE counted FROM recent
  SELECT 1
SELECT * FROM counted
  2
SELECT 1 INTO counted
  ERROR 42P07
SELECT * FROM (SELECT 1 INTO nested) n
  ERROR 42601
SELECT 1 UNION SELECT 2 INTO second
  ERROR 42601
INSERT INTO counted SELECT 1 INTO other
  ERROR 42601
SELECT relname, reltype > 0 FROM pg_class WHERE relname IN ('whole', 'whole_pkey', 'cheap', 'whole_id_seq') ORDER BY 1
  cheap|t
  whole|t
  whole_id_seq|f
  whole_pkey|f
