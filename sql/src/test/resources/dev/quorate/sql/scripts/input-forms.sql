-- A time without colons, before a negative offset.
SELECT '040506-08'::timetz, '2024-01'::time, '0405-08:30'::timetz
  04:05:06-08|20:24:00|04:05:00-08:30
SELECT '2024-01-02'::time
  ERROR 22007
-- A repeated empty group.
SELECT regexp_match('aa', '((){1,1}?)*'), regexp_match('aa', 'a*(?:(){1,1}?)?')
  {"",""}|{""}
SELECT regexp_match('aa', '(?:){1,1}?a*')
  {""}
