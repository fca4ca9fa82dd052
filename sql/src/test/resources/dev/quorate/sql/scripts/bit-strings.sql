SELECT B'101', X'1f', b'', bit '10', '101'::bit, '101'::bit(5), '101'::varbit(2), pg_typeof(B'1' || B'0')
  101|00011111||10|1|10100|10|bit varying
SELECT B'12'
  ERROR 22P02
SELECT X'g'
  ERROR 22P02
SELECT ~B'101', B'110' & B'011', B'110' | B'011', B'110' # B'011', B'1101' << 1, B'1101' >> 2, B'1101' << -1, B'1101' >> 9
  010|010|111|101|1010|0011|0110|0000
SELECT B'1' & B'10'
  ERROR 22026
SELECT length(B'101'), octet_length(B'101'), bit_count(B'101'), position(B'01' IN B'1101'), substring(B'110011' FROM 2 FOR 3), substring(B'1100' FROM 3), overlay(B'0000' PLACING B'11' FROM 2), get_bit(B'01', 1), set_bit(B'00', 0, 1)
  3|1|2|3|100|00|0110|1|10
SELECT get_bit(B'01', 2)
  ERROR 2202E
SELECT set_bit(B'01', 0, 2)
  ERROR 22023
SELECT set_bit('\x00ff'::bytea, 9, 0), bit_count('\x0301'::bytea)
  \x00fd|3
SELECT 10::bit(4), 10::bit, (-2)::bit(36), 5::int8::bit(64), X'ffffffff'::int, X'ffffffff'::int8, ('x' || 'ff00')::bit(16)::int, ('x' || md5('a'))::bit(64)::bigint
  1010|0|111111111111111111111111111111111110|0000000000000000000000000000000000000000000000000000000000000101|-1|4294967295|65280|919145239626757800
SELECT X'1ffffffff'::int
  ERROR 22003
CREATE TABLE flag (fixed bit(3) PRIMARY KEY DEFAULT B'000', free bit varying(4) UNIQUE CHECK (free <> B'1111'), list bit(2)[])
INSERT INTO flag VALUES (B'101', '1', '{10,01}'), ('011', B'10', NULL), (DEFAULT, '', NULL), ('111', '01', NULL)
  INSERT 0 4
INSERT INTO flag VALUES (B'10')
  ERROR 22026
INSERT INTO flag VALUES ('100', '10101')
  ERROR 22001
INSERT INTO flag VALUES ('100', '1111')
  ERROR 23514
SELECT * FROM flag ORDER BY free
  000||NULL
  111|01|NULL
  101|1|{10,01}
  011|10|NULL
SELECT fixed FROM flag WHERE fixed >= B'1' ORDER BY 1 DESC
  111
  101
SELECT bit_and(fixed), bit_or(fixed), bit_xor(fixed), to_json(array_agg(free ORDER BY free)) FROM flag
  000|111|001|["","01","1","10"]
CREATE VIEW masked AS SELECT fixed & B'110' AS bits FROM flag
SELECT * FROM masked ORDER BY 1
  000
  010
  100
  110
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('flag'::regclass, 'masked'::regclass) AND attnum > 0 ORDER BY attrelid, attnum
  bit(3)
  bit varying(4)
  bit(2)[]
  "bit"
