-- The objects that dump_expressions.txt names. Most are in a schema that only this search path has.
CREATE SCHEMA ledger;
SET search_path = ledger, public;
CREATE TYPE state AS ENUM ('open', 'done');
CREATE TYPE public."Level" AS ENUM ('low', 'high');
CREATE DOMAIN code AS varchar(5) CHECK (VALUE <> '');
CREATE DOMAIN public.amount AS numeric(10, 2);
CREATE TYPE address AS (city text, zip int);
CREATE TYPE span AS RANGE (subtype = float8);
CREATE SEQUENCE counter;
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
CREATE FUNCTION twice(text) RETURNS text IMMUTABLE RETURN $1 || $1;
CREATE FUNCTION public."Pad"(value text, width int DEFAULT 5) RETURNS text IMMUTABLE RETURN lpad(value, width);
CREATE FUNCTION total(VARIADIC parts int[]) RETURNS int IMMUTABLE RETURN cardinality(parts);
CREATE FUNCTION head(anyarray) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT $1[1]';
CREATE FUNCTION get_city(address) RETURNS text IMMUTABLE RETURN $1.city;
CREATE FUNCTION get_address(code) RETURNS address IMMUTABLE RETURN ROW($1, 1)::address;
CREATE FUNCTION upper(state) RETURNS text IMMUTABLE RETURN 'STATE';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE item (
  id int, label text, "order" bigint, status state, tag code, price amount, home address, sizes int[],
  document jsonb, due timestamptz, day date, flags bit(3), initial char(2));
INSERT INTO item VALUES (
  1, 'open', 2, 'open', 'a', 1.5, ('Oslo', 7), '{1,2}', '{"a": [1]}', '2026-01-02 03:04Z', '2026-01-02', '101', 'x');
