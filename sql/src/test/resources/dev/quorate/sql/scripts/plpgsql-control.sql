-- PL/pgSQL: branches, loops, SQL statements and cursors
CREATE TABLE item (id int PRIMARY KEY, label text)
INSERT INTO item SELECT n, 'item ' || n FROM generate_series(1, 5) n
  INSERT 0 5
DO $$ BEGIN
  FOR i IN 1..4 LOOP
    CASE i WHEN 1, 2 THEN RAISE INFO 'low'; WHEN 3.0 THEN RAISE INFO 'three'; ELSE NULL; END CASE;
    CASE WHEN i % 2 = 0 THEN RAISE INFO 'even'; ELSE END CASE;
  END LOOP;
END $$
  INFO low
  INFO low
  INFO even
  INFO three
  INFO even
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$
  ERROR 20000
DO $$ DECLARE seen text := ''; n int := 0; BEGIN
  FOR i IN REVERSE 9..1 BY 4 LOOP seen := seen || i; i := 100; END LOOP; RAISE INFO '% %', seen, FOUND;
  FOR i IN 2..1 LOOP END LOOP; RAISE INFO '%', FOUND;
  FOR i IN 2147483646..2147483647 LOOP n := n + 1; END LOOP;
  WHILE n < 5 LOOP n := n + 1; END LOOP; WHILE NULL LOOP n := 0; END LOOP;
  <<rows>> FOR i IN 1..3 LOOP
    FOR j IN 1..3 LOOP CONTINUE rows WHEN j > i; EXIT rows WHEN i = 3; seen := seen || ' ' || rows.i || j; END LOOP;
  END LOOP rows;
  <<skipped>> BEGIN LOOP EXIT skipped; END LOOP; n := 0; END;
  RAISE INFO '% %', seen, n;
END $$
  INFO 951 t
  INFO f
  INFO 951 11 21 22 5
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$
  ERROR 22004
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$
  ERROR 22023
DO $$ BEGIN EXIT; END $$
  ERROR 42601
DO $$ <<b>> BEGIN LOOP CONTINUE b; END LOOP; END $$
  ERROR 42601
DO $$ BEGIN LOOP EXIT missing; END LOOP; END $$
  ERROR 42601
DO $$ BEGIN <<a>> LOOP EXIT; END LOOP b; END $$
  ERROR 42601
DO $$ BEGIN IF true THEN END; END $$
  ERROR 42601
DO $$ BEGIN PERFORM (1; END $$
  ERROR 42601
DO $$ DECLARE n int; s int[]; a int; b text; BEGIN
  FOREACH n IN ARRAY '{{1,2},{3,NULL}}'::int[] LOOP RAISE INFO '%', n; END LOOP;
  FOREACH s SLICE 1 IN ARRAY '[0:1][5:6]={{1,2},{3,4}}'::int[] LOOP RAISE INFO '%', s; END LOOP;
  FOREACH a, b IN ARRAY ARRAY(SELECT item FROM item WHERE id < 3 ORDER BY id) LOOP RAISE INFO '% %', a, b; END LOOP;
  FOREACH n IN ARRAY '{}'::int[] LOOP END LOOP; RAISE INFO '%', FOUND;
END $$
  INFO 1
  INFO 2
  INFO 3
  INFO <NULL>
  INFO [5:6]={1,2}
  INFO [5:6]={3,4}
  INFO 1 item 1
  INFO 2 item 2
  INFO f
DO $$ DECLARE n int; BEGIN FOREACH n IN ARRAY NULL::int[] LOOP END LOOP; END $$
  ERROR 22004
DO $$ DECLARE n int; BEGIN FOREACH n SLICE 1 IN ARRAY ARRAY[1] LOOP END LOOP; END $$
  ERROR 42804
DO $$ DECLARE n int[]; BEGIN FOREACH n SLICE 2 IN ARRAY ARRAY[1] LOOP END LOOP; END $$
  ERROR 2202E
DO $$ DECLARE n int; BEGIN FOREACH n IN ARRAY 1 LOOP END LOOP; END $$
  ERROR 42804
-- The query of a loop sees neither the writes of its body nor later values of its variables.
DO $$ DECLARE r record; bound int := 100; n int; t text; BEGIN
  FOR r IN SELECT * FROM item WHERE id < bound ORDER BY id LOOP
    bound := 0; INSERT INTO item VALUES (r.id + 10, r.label); UPDATE item SET label = 'changed' WHERE id = r.id + 1;
  END LOOP;
  RAISE INFO '% %', r, FOUND;
  FOR n, t IN DELETE FROM item WHERE id > 10 RETURNING * LOOP EXIT; END LOOP;
  FOR r IN SELECT * FROM item WHERE false LOOP END LOOP; RAISE INFO '% %', r, FOUND;
  FOR n IN EXECUTE 'SELECT id FROM item WHERE id > $1 ORDER BY 1' USING 3 LOOP RAISE INFO '%', n; END LOOP;
  FOR n IN WITH RECURSIVE endless(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM endless) TABLE endless LOOP
    EXIT WHEN n = 1000;
  END LOOP;
END $$
  INFO (5,"item 5") t
  INFO (,) f
  INFO 4
  INFO 5
SELECT * FROM item ORDER BY id
  1|item 1
  2|changed
  3|changed
  4|changed
  5|changed
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE item SET label = '' LOOP END LOOP; END $$
  ERROR 42P11
DO $$ BEGIN FOR r IN SELECT 1 LOOP END LOOP; END $$
  ERROR 42601
-- INTO, FOUND and ROW_COUNT
DO $$ DECLARE n int := 0; t text := ''; total bigint; BEGIN
  RAISE INFO '%', FOUND;
  SELECT id, label INTO n, t FROM item ORDER BY id DESC; GET DIAGNOSTICS total = ROW_COUNT; RAISE INFO '% % % %', n, t, FOUND, total;
  SELECT INTO n, t id FROM item WHERE id = 0; RAISE INFO '% % %', n, t, FOUND;
  UPDATE item SET label = 'x' WHERE id > 2; GET CURRENT DIAGNOSTICS total := ROW_COUNT; RAISE INFO '% %', FOUND, total;
  EXECUTE 'SELECT 1 WHERE false'; GET DIAGNOSTICS total = ROW_COUNT; RAISE INFO '% %', FOUND, total;
  PERFORM FROM item WHERE id = 0; RAISE INFO '%', FOUND;
  INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING RETURNING id INTO n; RAISE INFO '% %', n, FOUND;
  WITH added AS (INSERT INTO item VALUES (6), (7) RETURNING id) SELECT id INTO n FROM added; RAISE INFO '%', n;
  MERGE INTO item USING (VALUES (n + 1)) v(key) ON id = key WHEN MATCHED THEN DELETE; RAISE INFO '%', FOUND;
  EXECUTE 'SELECT $1 + id, $2 FROM item ORDER BY id' USING n, 'text' INTO n, t; RAISE INFO '% %', n, t;
  EXECUTE 'SELECT ($1).label' INTO t USING (SELECT item FROM item WHERE id = 1); RAISE INFO '%', t;
  EXECUTE ''; SHOW TimeZone INTO t; RAISE INFO '%', t;
END $$
  INFO f
  INFO 5 changed t 1
  INFO <NULL> <NULL> f
  INFO t 3
  INFO t 0
  INFO f
  INFO <NULL> f
  INFO 6
  INFO t
  INFO 7 text
  INFO item 1
  INFO UTC
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item; END $$
  ERROR P0003
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item WHERE false; END $$
  ERROR P0002
DO $$ DECLARE n int; BEGIN EXECUTE 'SELECT id FROM item' INTO STRICT n; END $$
  ERROR P0003
DO $$ DECLARE n int; BEGIN UPDATE item SET label = '' RETURNING id INTO n; END $$
  ERROR P0003
DO $$ DECLARE n int; BEGIN UPDATE item SET label = '' INTO n; END $$
  ERROR 42601
DO $$ BEGIN INSERT INTO item VALUES (9) RETURNING id; END $$
  ERROR 42601
DO $$ BEGIN EXECUTE 'SELECT $1'; END $$
  ERROR 42P02
DO $$ BEGIN EXECUTE 'SELECT 1 INTO created'; END $$
  ERROR 0A000
DO $$ BEGIN EXECUTE 'COMMIT'; END $$
  ERROR 0A000
DO $$ BEGIN VACUUM; END $$
  ERROR 25001
DO $$ BEGIN DO 'BEGIN RAISE INFO ''nested''; END'; END $$
  INFO nested
-- Cursors
DO $$ DECLARE
  above CURSOR (low int, high int) FOR SELECT * FROM item WHERE id > low AND id < high ORDER BY id;
  free refcursor; r record; n int; total int;
BEGIN
  OPEN above(high := 6, low := 1); DELETE FROM item WHERE id = 3;
  FETCH above INTO r; FETCH NEXT FROM above INTO n; RAISE INFO '% % %', above, r, n;
  FETCH LAST FROM above INTO n; RAISE INFO '%', n; FETCH RELATIVE -2 IN above INTO n; RAISE INFO '%', n;
  MOVE FORWARD ALL FROM above; GET DIAGNOSTICS total = ROW_COUNT; FETCH above INTO n; RAISE INFO '% % %', total, n, FOUND;
  MOVE BACKWARD 2 FROM above; FETCH PRIOR FROM above INTO n; RAISE INFO '%', n;
  FETCH ABSOLUTE 9 FROM above INTO n; MOVE BACKWARD ALL IN above; GET DIAGNOSTICS total = ROW_COUNT; RAISE INFO '% %', n, total;
  CLOSE above;
  FOR each_row IN above(0, 3) LOOP RAISE INFO '%', each_row.id; END LOOP;
  OPEN free FOR EXECUTE 'SELECT $1' USING 42; FETCH free INTO n; RAISE INFO '% %', free::text LIKE '<unnamed portal %', n;
END $$
  INFO above (2,changed) 3
  INFO 5
  INFO 3
  INFO 2 <NULL> f
  INFO 3
  INFO <NULL> 4
  INFO 1
  INFO 2
  INFO t 42
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$
  ERROR 42P03
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN CLOSE c; END $$
  ERROR 34000
DO $$ DECLARE c refcursor; BEGIN CLOSE c; END $$
  ERROR 22004
DO $$ DECLARE c int; BEGIN CLOSE c; END $$
  ERROR 42804
DO $$ DECLARE c CURSOR (a int) FOR SELECT a; BEGIN OPEN c; END $$
  ERROR 42601
DO $$ DECLARE c NO SCROLL CURSOR FOR SELECT id FROM item; BEGIN OPEN c; MOVE c; MOVE c; MOVE PRIOR FROM c; END $$
  ERROR 55000
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN FOR r IN c LOOP CLOSE c; END LOOP; END $$
  ERROR 24000
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN BEGIN OPEN c; RAISE 'undo'; EXCEPTION WHEN others THEN END; OPEN c; END $$
CREATE FUNCTION open_items(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR SELECT id FROM item ORDER BY id; RETURN c; END $$
CREATE FUNCTION fetch_item(c refcursor, OUT id int) LANGUAGE plpgsql AS $$ BEGIN FETCH c INTO id; END $$
BEGIN
SELECT open_items('items')
  items
SELECT fetch_item('items'), fetch_item('items')
  1|2
COMMIT
SELECT fetch_item('items')
  ERROR 34000
