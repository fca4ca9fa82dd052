-- A time without colons, before a negative offset.
SELECT '040506-08'::timetz, '2024-01'::time
  04:05:06-08|20:24:00
SELECT '2024-01-02'::time
  ERROR 22007
-- A repeated empty group.
SELECT regexp_match('aa', '((){1,1}?)*'), regexp_match('aa', 'a*(?:(){1,1}?)?')
  {"",""}|{""}
SELECT regexp_match('aa', '(?:){1,1}?a*')
  {""}
-- MSK in the hour that its change of offset skipped.
SELECT timestamptz '2011-03-27 02:20 MSK', timetz '2011-03-27 02:20 MSK', timestamp '2011-03-27 02:20' AT TIME ZONE 'msk'
  2011-03-26 22:20:00+00|02:20:00+04|2011-03-26 22:20:00+00
SELECT timestamptz '2011-03-27 01:59 MSK', timestamptz '2014-10-26 01:20 MSK', timestamptz '2011-03-27 02:20 Europe/Moscow'
  2011-03-26 22:59:00+00|2014-10-25 22:20:00+00|2011-03-26 23:20:00+00
SELECT date_trunc('day', timestamptz '2009-07-14 12:00+00', 'MSK'), timestamp 'infinity' AT TIME ZONE 'MSK'
  2009-07-13 20:00:00+00|infinity
-- The last argument of make_timestamptz is only a zone.
SELECT make_timestamptz(2011, 3, 27, 2, 20, 0, z) FROM unnest(ARRAY['+2', '-08:30', 'UTC+2', 'MSK', 'Asia/Tokyo']) z
  2011-03-27 00:20:00+00
  2011-03-27 10:50:00+00
  2011-03-27 04:20:00+00
  2011-03-26 22:20:00+00
  2011-03-26 17:20:00+00
SELECT make_timestamptz(2026, 3, 4, 2, 20, 0, 'pm')
  ERROR 22023
SELECT make_timestamptz(2026, 3, 4, 2, 20, 0, '')
  ERROR 22023
SELECT make_timestamptz(2026, 3, 4, 2, 20, 0, '2')
  ERROR 22023
-- Words that are no zone, and zones that need a date.
SELECT timestamptz '2026-03-04 10:00 h3'
  ERROR 22007
SELECT timetz '10:00 m3'
  ERROR 22007
SELECT time '10:00 Asia/Tokyo'
  ERROR 22007
SELECT time '10:00 Etc/GMT+5', timetz '10:00 Etc/GMT+5', time '10:00 MSK', timetz '10:00 x3', time 'T081500', timetz 'T0815+02'
  10:00:00|10:00:00-05|10:00:00|10:00:00-03|08:15:00|08:15:00+02
SELECT date '2026/11/Feb'
  ERROR 22007
SELECT date '2026 11 Feb', date '2026-Feb-11', date '11-Feb-2026'
  2026-02-11|2026-02-11|2026-02-11
SELECT timetz '23:30+02' AT TIME ZONE interval '5 hours 30 minutes', timetz '00:30+02' AT TIME ZONE interval '-1 hour'
  03:00:00+05:30|21:30:00-01
SELECT timetz '23:30+02' AT TIME ZONE interval '1 day'
  ERROR 22023
SELECT interval '30000000 centuries'
  ERROR 22015
SELECT interval '3000000 centuries'
  ERROR 22008
SELECT interval '2 millenniums'
  2000 years
