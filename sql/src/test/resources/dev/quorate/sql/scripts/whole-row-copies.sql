CREATE TABLE checked (id int, CHECK (checked IS NOT NULL))
CREATE TABLE indexed (id int)
CREATE INDEX ON indexed (id) WHERE indexed IS NOT NULL
CREATE TABLE duplicate (LIKE checked INCLUDING ALL)
  ERROR 0A000
CREATE TABLE duplicate (LIKE indexed INCLUDING ALL)
  ERROR 0A000
CREATE TABLE duplicate (LIKE checked)
