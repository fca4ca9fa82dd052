-- The variables of a running routine follow a change to the fields of their type.
CREATE TABLE item (id int, obsolete text, name text)
INSERT INTO item VALUES (1, 'obsolete', 'name')
  INSERT 0 1
DO $$DECLARE found_item item; BEGIN ALTER TABLE item DROP obsolete; SELECT * INTO found_item FROM item; RAISE INFO '% %', found_item, found_item.name; END$$
  INFO (1,name) name
DO $$DECLARE found_item item%ROWTYPE; BEGIN ALTER TABLE item ADD size int; UPDATE item SET size = 4; SELECT * INTO found_item FROM item; found_item.id := 2; INSERT INTO item SELECT found_item.*; END$$
SELECT * FROM item ORDER BY id
  1|name|4
  2|name|4
CREATE TYPE triple AS (first text, second text, third text)
CREATE TABLE stored (value triple, list triple[])
DO $$DECLARE value triple := ROW('a', 'b', 'c'); list triple[] := ARRAY[value]; outer_row record; BEGIN SELECT value AS inner_row INTO outer_row; RAISE INFO '%', value.third; ALTER TYPE triple DROP ATTRIBUTE first; RAISE INFO '% % %', value.third, (list[1]).second, (outer_row.inner_row).second; INSERT INTO stored VALUES (value, list); END$$
  INFO c
  INFO c b b
SELECT * FROM stored
  (b,c)|{"(b,c)"}
CREATE FUNCTION drop_second(OUT value triple, OUT list triple[]) LANGUAGE plpgsql AS $$BEGIN value := ROW('x', 'y'); list := ARRAY[value]; ALTER TYPE triple DROP ATTRIBUTE second; value.third := value.third || '!'; END$$
INSERT INTO stored SELECT * FROM drop_second()
  INSERT 0 1
SELECT * FROM stored ORDER BY 1
  (c)|{(c)}
  (y!)|{(y)}
-- A view keeps the fields that it takes from a function.
CREATE TABLE source (first text, second text, third text, unused text)
INSERT INTO source VALUES ('a', 'b', 'c', 'd')
  INSERT 0 1
CREATE FUNCTION list_source() RETURNS SETOF source LANGUAGE sql AS 'SELECT * FROM source'
CREATE VIEW starred AS SELECT * FROM list_source()
ALTER TABLE source DROP second
  ERROR 2BP01
SELECT * FROM starred
  a|b|c|d
DROP VIEW starred
CREATE VIEW counted AS SELECT count(*) FROM (SELECT DISTINCT (list_source()).*) AS distinct_rows
ALTER TABLE source DROP second
  ERROR 2BP01
DROP VIEW counted
CREATE VIEW aliased AS SELECT two FROM list_source() AS listed (one, two) WHERE one <> ''
CREATE VIEW named AS SELECT third FROM list_source()
ALTER TABLE source DROP first
  ERROR 2BP01
ALTER TABLE source DROP third
  ERROR 2BP01
ALTER TABLE source DROP unused
ALTER TABLE source ADD added text
SELECT * FROM aliased, named
  b|c
CREATE VIEW unnested AS SELECT one, two FROM unnest(ARRAY[ROW('a', 'b', 'c', 'd')::source]) AS listed (one, two)
DROP VIEW aliased
ALTER TABLE source DROP first
  ERROR 2BP01
-- So does a standard body that takes columns by position.
CREATE TABLE target (first text, second text, third text)
CREATE PROCEDURE add_target() BEGIN ATOMIC INSERT INTO target VALUES ('1', '2'); END
ALTER TABLE target DROP first
  ERROR 2BP01
DROP PROCEDURE add_target
CREATE FUNCTION list_target() RETURNS SETOF target LANGUAGE sql AS 'SELECT * FROM target'
CREATE FUNCTION get_second() RETURNS text RETURN (SELECT two FROM list_target() AS listed (one, two) WHERE one <> '')
ALTER TABLE target DROP first
  ERROR 2BP01
DROP FUNCTION get_second
CREATE PROCEDURE add_target() BEGIN ATOMIC INSERT INTO target (second) SELECT count(*) FROM target; END
ALTER TABLE target DROP first
-- An index that constructs rows of a type fixes the types of its fields
CREATE TYPE indexed_pair AS (a int, b text)
CREATE TABLE pair_source (x int, y text)
CREATE INDEX pair_index ON pair_source ((ROW(x, y)::indexed_pair))
ALTER TYPE indexed_pair ALTER ATTRIBUTE b TYPE varchar
  ERROR 0A000
DROP INDEX pair_index
ALTER TYPE indexed_pair ALTER ATTRIBUTE b TYPE varchar
