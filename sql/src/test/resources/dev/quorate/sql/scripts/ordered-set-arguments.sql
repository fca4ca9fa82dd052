-- A direct argument has one value for each group.
CREATE TABLE sample (id int PRIMARY KEY, fraction numeric, latency int)
INSERT INTO sample VALUES (1, 0, 10), (2, 0, 20), (3, 1, 30), (4, 1, 40)
  INSERT 0 4
SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY latency) FROM sample
  ERROR 42803
SELECT percentile_cont(ARRAY[fraction]) WITHIN GROUP (ORDER BY latency) FROM sample GROUP BY latency
  ERROR 42803
SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY latency) FROM sample GROUP BY fraction ORDER BY 1
  10
  40
SELECT percentile_cont(fraction / 2) WITHIN GROUP (ORDER BY latency) FROM sample GROUP BY fraction / 2 ORDER BY 1
  10
  35
SELECT percentile_disc(fraction) WITHIN GROUP (ORDER BY latency) FROM sample GROUP BY id ORDER BY 1
  10
  20
  30
  40
SELECT percentile_disc((SELECT max(fraction) FROM sample)) WITHIN GROUP (ORDER BY latency) FROM sample GROUP BY ROLLUP (fraction) ORDER BY 1
  20
  40
  40
-- It does not decide which query the aggregate belongs to.
SELECT (SELECT percentile_disc(s.fraction) WITHIN GROUP (ORDER BY latency) FROM sample) FROM sample s ORDER BY id
  10
  10
  40
  40
SELECT (SELECT percentile_disc(s.fraction) WITHIN GROUP (ORDER BY 7) FROM sample) FROM sample s
  7
  7
  7
  7
SELECT (SELECT percentile_disc(f) WITHIN GROUP (ORDER BY latency) FROM (VALUES (0.5)) v (f) GROUP BY f) FROM sample
  ERROR 42803
SELECT count() OVER () FROM sample
  ERROR 42809
