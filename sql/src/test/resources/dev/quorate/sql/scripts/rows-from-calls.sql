-- A volatile function of ROWS FROM runs again only if it reads the outer row
CREATE SEQUENCE calls
CREATE FUNCTION draw(int) RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''calls'') FROM generate_series(1, $1)'
SELECT * FROM generate_series(1, 3) n, ROWS FROM (draw(2), generate_series(1, n), nextval('calls')) r ORDER BY 1, 2, 3
  1|1|1|3
  1|2|NULL|NULL
  2|1|1|3
  2|2|2|NULL
  3|1|1|3
  3|2|2|NULL
  3|NULL|3|NULL
SELECT * FROM generate_series(1, 2) n, ROWS FROM (draw(n), generate_series(1, 2)) r ORDER BY 1, 2, 3
  1|4|1
  1|NULL|2
  2|5|1
  2|6|2
SELECT n, (SELECT sum(value) FROM ROWS FROM (draw(2), generate_series(1, n)) r (value)) FROM generate_series(1, 2) n ORDER BY 1
  1|15
  2|15
SELECT n, draw(1), generate_series(n, n) FROM generate_series(1, 2) n
  1|9|1
  2|10|2
