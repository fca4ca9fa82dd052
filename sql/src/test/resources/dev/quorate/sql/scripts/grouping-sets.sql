-- Two names for one column of a view or subquery are two keys.
CREATE TABLE sale (id int PRIMARY KEY, region text, amount int)
INSERT INTO sale VALUES (1, 'north', 10), (2, 'north', 20), (3, 'south', 5)
  INSERT 0 3
CREATE VIEW report AS SELECT region, region AS district, amount FROM sale
SELECT region, district, GROUPING(district), sum(amount) FROM report GROUP BY ROLLUP (region, district) ORDER BY 1, 2
  north|north|0|30
  north|NULL|1|30
  south|south|0|5
  south|NULL|1|5
  NULL|NULL|1|35
SELECT upper(a), upper(b), count(*) FROM (SELECT * FROM report) r (a, b) JOIN sale USING (amount) GROUP BY CUBE (upper(a), upper(b)) ORDER BY GROUPING(upper(a), upper(b)), 3
  SOUTH|SOUTH|1
  NORTH|NORTH|2
  SOUTH|NULL|1
  NORTH|NULL|2
  NULL|SOUTH|1
  NULL|NORTH|2
  NULL|NULL|3
-- A constant key does not make the equal parts of other expressions null.
SELECT 1 + 1, sum(amount) * (1 + 1) FROM sale GROUP BY ROLLUP (1) ORDER BY 1
  2|70
  NULL|70
SELECT 2::numeric, sum(amount) * 2::numeric, GROUPING(2::numeric) FROM sale GROUP BY ROLLUP (2::numeric) ORDER BY 1
  2|70|0
  NULL|70|1
SELECT region, GROUPING(1 + 1), count(*) + (1 + 1) FROM sale GROUP BY GROUPING SETS ((1 + 1), (1 + 1, region), ()) ORDER BY 1, 2
  north|0|4
  south|0|3
  NULL|0|5
  NULL|1|5
-- One set cannot need both hashing and sorting
CREATE TABLE mixed_keys (hashed xid, sorted bit(2), n int)
INSERT INTO mixed_keys VALUES ('1', '01', 1)
  INSERT 0 1
SELECT count(*) FROM mixed_keys GROUP BY ROLLUP (sorted, hashed)
  ERROR 0A000
SELECT array_agg(n ORDER BY n) FROM mixed_keys GROUP BY hashed
  ERROR 0A000
SELECT count(*) FROM mixed_keys GROUP BY GROUPING SETS (sorted, hashed)
  1
  1
