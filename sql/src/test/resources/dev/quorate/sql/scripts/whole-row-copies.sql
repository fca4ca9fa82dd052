CREATE TABLE checked (id int, CHECK (checked IS NOT NULL))
CREATE TABLE indexed (id int)
CREATE INDEX ON indexed (id) WHERE indexed IS NOT NULL
CREATE TABLE duplicate (LIKE checked INCLUDING ALL)
  ERROR 0A000
CREATE TABLE duplicate (LIKE indexed INCLUDING ALL)
  ERROR 0A000
CREATE TABLE duplicate (LIKE checked)
-- pg_dump writes a whole row in a select list or a row constructor with a cast to its table.
CREATE TABLE dumped (a int, b text, CHECK (ROW(dumped.*::dumped, 1)::text <> '("(9,z)",1)'))
INSERT INTO dumped VALUES (1, 'x')
  INSERT 0 1
CREATE VIEW dumped_view AS SELECT (ROW(d.*::public.dumped, 1))::text AS pair, row_to_json(s.*) FROM public.dumped d, (SELECT dumped.*::dumped AS dumped FROM dumped) s
ALTER TABLE dumped RENAME TO restored
SELECT * FROM dumped_view
  ("(1,x)",1)|{"dumped":{"a":1,"b":"x"}}
INSERT INTO restored VALUES (9, 'z')
  ERROR 23514
SELECT r.*::restored FROM restored r
  (1,x)
SELECT r.*::missing FROM restored r
  ERROR 42704
