-- Migrations drop indexes and constraints by the names that PostgreSQL generates.
CREATE TABLE item (id int, name text, code text, attributes jsonb, sizes int[], created timestamp)
CREATE INDEX ON item (lower(name), lower(code))
CREATE INDEX ON item ((id + 1), (id + 2), (id + 3))
CREATE INDEX ON item ((created::date))
CREATE INDEX ON item (((attributes ->> 'size')::int))
CREATE INDEX ON item (coalesce(id, 0), nullif(id, 0))
CREATE INDEX ON item ((CASE WHEN id > 0 THEN 1 END))
CREATE INDEX ON item ((sizes[1]))
CREATE INDEX ON item (upper(name) COLLATE "C")
CREATE INDEX ON item (id) INCLUDE (id)
ALTER TABLE item ADD UNIQUE (code) INCLUDE (name)
SELECT indexrelid::regclass::text, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indexrelid ORDER BY attnum) FROM pg_index WHERE indrelid = 'item'::regclass ORDER BY 1
  item_case_idx|{case}
  item_coalesce_nullif_idx|{coalesce,nullif}
  item_code_name_key|{code,name}
  item_created_idx|{created}
  item_expr_expr1_expr2_idx|{expr,expr1,expr2}
  item_id_id1_idx|{id,id1}
  item_int4_idx|{int4}
  item_lower_lower1_idx|{lower,lower1}
  item_sizes_idx|{sizes}
  item_upper_idx|{upper}
CREATE TABLE item_copy (LIKE item INCLUDING INDEXES)
SELECT indexname FROM pg_indexes WHERE tablename = 'item_copy' ORDER BY 1
  item_copy_case_idx
  item_copy_coalesce_nullif_idx
  item_copy_code_name_key
  item_copy_created_idx
  item_copy_expr_expr1_expr2_idx
  item_copy_id_id1_idx
  item_copy_int4_idx
  item_copy_lower_lower1_idx
  item_copy_sizes_idx
  item_copy_upper_idx
-- A generated constraint name is unique in its schema.
CREATE TABLE stock (code text REFERENCES item (code), quantity int CHECK (quantity > 0), CONSTRAINT stock_code_key CHECK (code <> ''))
ALTER TABLE stock RENAME TO old_stock
CREATE TABLE stock (code text UNIQUE REFERENCES item (code), quantity int CHECK (quantity > 0))
SELECT conname FROM pg_constraint WHERE conrelid = 'stock'::regclass ORDER BY 1
  stock_code_fkey1
  stock_code_key1
  stock_quantity_check1
CREATE SCHEMA archive
ALTER TABLE old_stock SET SCHEMA archive
ALTER TABLE stock ADD CHECK (quantity < 100), ADD CHECK (quantity <> 13)
SELECT conname FROM pg_constraint WHERE conrelid = 'stock'::regclass AND contype = 'c' ORDER BY 1
  stock_quantity_check
  stock_quantity_check1
  stock_quantity_check2
