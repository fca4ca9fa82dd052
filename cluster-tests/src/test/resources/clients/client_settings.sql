-- psql must print the same bytes for PostgreSQL and for Quorate. This file is ASCII.
\set VERBOSITY sqlstate
\pset format unaligned
SET TimeZone = 'Europe/Berlin';
CREATE TABLE moment (id int PRIMARY KEY, day date, local timestamp, instant timestamptz);
INSERT INTO moment VALUES
  (1, '2026-03-04', '2026-03-04 05:06:07.8', '2026-03-04 05:06:07.8+00'),
  (2, '0044-03-15 BC', '0044-03-15 12:00 BC', '2026-07-01 23:00+00'),
  (3, 'infinity', '12345-01-02', '-infinity');

SELECT format($$SET DateStyle = '%s, %s'$$, output, field_order), 'SHOW DateStyle',
  $$SELECT *, moment::text, ARRAY[day], tsrange(local, NULL), concat(day), to_json(moment)
    FROM moment ORDER BY id$$,
  'SELECT local::text::timestamp = local, instant::text::timestamptz = instant FROM moment ORDER BY id',
  'COPY (SELECT * FROM moment ORDER BY id) TO STDOUT',
  $$SELECT make_timestamptz(2026, 3, 4, 5, 6, 7, '+02'), time '05:06', timetz '05:06+01'$$
FROM unnest('{ISO,SQL,Postgres,German}'::text[]) output, unnest('{MDY,DMY,YMD}'::text[]) field_order
ORDER BY 1 \gexec

SELECT statement FROM unnest('{MDY,DMY,YMD}'::text[]) WITH ORDINALITY o (field_order, order_index),
  unnest('{01/02/03,1.2.2003,13/02/2003,02-13-2003,2003-02-01,99-01-08,08 Jan 99,Jan 08 99,99-Jan-08,8 Jan 1999,Jan 8 1999,1999 Jan 8,990108,19990108,01/02/03 04:05}'::text[])
    WITH ORDINALITY i (input, input_index),
  format($$SET DateStyle = 'ISO, %s'; SELECT %2$L, %2$L::timestamp$$, field_order, input) statement
ORDER BY order_index, input_index \gexec

SET DateStyle = German; SHOW DateStyle;
SET DateStyle = ISO; SHOW DateStyle;
SET DateStyle = US; SHOW DateStyle;
SET DateStyle = SQL, German;
SET DateStyle = 'day first';
BEGIN; SELECT set_config('datestyle', 'European, SQL', true); COMMIT; SHOW DateStyle;

-- A definition or a prepared statement keeps the value that its literal had.
SET DateStyle = 'SQL, DMY';
CREATE DOMAIN recent AS date DEFAULT '03/04/2026' CHECK (VALUE >= '01/02/2026');
CREATE TABLE defined (
  id int PRIMARY KEY, day date DEFAULT '01/02/2026' CHECK (day < '01/03/2026'), other recent,
  is_early bool GENERATED ALWAYS AS (day < '02/01/2026') STORED) PARTITION BY RANGE (id);
CREATE TABLE defined_all PARTITION OF defined DEFAULT;
CREATE INDEX ON defined (id) WHERE day = '01/02/2026';
CREATE TABLE daily (day date) PARTITION BY RANGE (day);
CREATE TABLE february PARTITION OF daily FOR VALUES FROM ('01/02/2026') TO ('01/03/2026');
CREATE VIEW dated AS SELECT '01/02/2026'::date AS day, '[01/02/2026,01/03/2026)'::daterange AS days,
  day::text AS spelled, day BETWEEN '05/02/2026' AND instant AS is_between FROM moment WHERE id = 1;
CREATE FUNCTION get_day(day date DEFAULT '01/02/2026') RETURNS date RETURN greatest(day, '02/01/2026');
CREATE FUNCTION parse_day() RETURNS date LANGUAGE sql SET DateStyle = YMD AS $$ SELECT '01/02/03'::date $$;
PREPARE prepared (timestamptz) AS SELECT '01/02/2026'::date, $1;
SELECT '01/02/2026'::date + 0;
SET DateStyle = 'German, MDY';
SELECT '01/02/2026'::date + 0;
INSERT INTO defined (id) VALUES (1) RETURNING *;
INSERT INTO defined (id, other) VALUES (2, '2026-01-20');
SELECT id FROM defined WHERE day = '01/02/2026';
INSERT INTO daily VALUES ('2026-02-20');
SELECT *, get_day(), parse_day() FROM dated;
-- IST is the abbreviation of India's zone, and as input means Israel's.
SET TimeZone = 'Asia/Kolkata';
EXECUTE prepared ('2026-03-04 05:06+00');
BEGIN;
DECLARE moments SCROLL CURSOR FOR SELECT id, day, local, instant, ARRAY[instant] FROM moment ORDER BY id;
FETCH 2 moments;
SET DateStyle = ISO;
FETCH FIRST moments;
SET DateStyle = 'Postgres, DMY';
FETCH ALL moments;
COMMIT;
-- Several threads parse an input of this size.
CREATE TABLE days (day date);
\copy (SELECT date '2026-02-01' FROM generate_series(1, 200000)) TO 'days'
\copy days FROM 'days'
RESET DateStyle;
SELECT day, count(*) FROM days GROUP BY day;

CREATE TYPE mood AS ENUM (U&'tr\00E8s');
CREATE TABLE word (id int PRIMARY KEY, U&"libell\00E9" text);
INSERT INTO word VALUES (1, U&'caf\00E9'), (2, U&'\20AC'), (3, U&'\8868\30BD\30DD');
\encoding latin-1
SELECT current_setting('client_encoding'), pg_client_encoding();
SELECT *, ARRAY[word], to_jsonb(word), enum_first(NULL::mood) FROM word WHERE id = 1;
SELECT * FROM word WHERE id = 2;
UPDATE word SET id = 4 WHERE id = 2 RETURNING *;
SELECT format('INSERT INTO word VALUES (5, %L)', U&'\00FC\00DF') \gexec
PREPARE echo (text) AS SELECT $1, length($1);
EXECUTE echo (U&'\00E9');
\set VERBOSITY terse
DO $$ BEGIN RAISE NOTICE '%', U&'\00E9'; RAISE '%', U&'\00E8'; END $$;
\set VERBOSITY sqlstate
COPY (SELECT * FROM word WHERE id = 1) TO STDOUT (HEADER);
COPY (SELECT * FROM word WHERE id = 2) TO STDOUT;
COPY (SELECT * FROM word WHERE id = 2) TO STDOUT (ENCODING 'WIN1252');
COPY (SELECT t, t::name, ARRAY[t], ROW(t), to_json(t), to_jsonb(t), enum_first(NULL::mood), convert_to(t, 'UTF8')
  FROM (SELECT U&'\00E9'::text t) s) TO STDOUT (FORMAT binary);
CREATE TABLE copied (LIKE word);
\copy (SELECT * FROM word WHERE id IN (1, 5)) TO 'words' (FORMAT binary)
\copy copied FROM 'words' (FORMAT binary)
-- The second bytes of these characters are a backslash and a vertical bar.
\encoding SJIS
SELECT format('SELECT length(%L)', U&'\8868\30BD\30DD') \gexec
COPY (SELECT * FROM word WHERE id = 3) TO STDOUT (DELIMITER '|');
\copy (SELECT i, repeat(U&'\8868\30BD\30DD', 3000) FROM generate_series(11, 12) i) TO 'words' (DELIMITER '|')
\copy copied FROM 'words' (DELIMITER '|')
\encoding EUC_KR
\copy copied FROM 'words' (DELIMITER '|')
\encoding UTF8
SELECT id, md5(w::text) FROM (TABLE word UNION ALL TABLE copied) w ORDER BY 1;

CREATE FUNCTION list_characters(encoding name) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
  FOR code IN 128..255 LOOP
    BEGIN
      RETURN NEXT convert_from(set_byte('\x00', 0, code), encoding);
    EXCEPTION WHEN untranslatable_character THEN RETURN NEXT '?';
    END;
  END LOOP;
END $$;
SELECT encoding, convert_to(characters, encoding), convert_to(characters, 'UTF8')
FROM unnest('{LATIN1,LATIN2,LATIN3,LATIN4,LATIN5,LATIN7,LATIN9,LATIN10,ISO_8859_5,ISO_8859_6,ISO_8859_7,ISO_8859_8,KOI8R,KOI8U,WIN866,WIN874,WIN1250,WIN1251,WIN1252,WIN1253,WIN1254,WIN1255,WIN1256,WIN1257,WIN1258}'::name[]) encoding,
  LATERAL (SELECT string_agg(c, '') FROM list_characters(encoding) c) s (characters);
SELECT encoding, convert_to(U&'\4E2D\6587a', encoding), convert_from(convert_to(U&'\4E2D\6587a', encoding), encoding)
FROM unnest('{SJIS,GBK,GB18030,BIG5,UHC,EUC_JP,EUC_CN,EUC_KR}'::name[]) encoding;
