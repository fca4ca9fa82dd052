-- Defaults, identity, generated columns, NOT NULL and CHECK
CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name varchar(5) NOT NULL, price numeric(6,2) DEFAULT '1.005' CHECK (price > 0), quantity int DEFAULT 2, total numeric GENERATED ALWAYS AS (price * quantity) STORED, tags int[], CHECK (total < 1000))
INSERT INTO item (name) VALUES ('a'), ('b') RETURNING *
  1|a|1.01|2|2.02|NULL
  2|b|1.01|2|2.02|NULL
  INSERT 0 2
INSERT INTO item VALUES (DEFAULT, 'c', 3, DEFAULT) RETURNING id, total
  3|6.00
  INSERT 0 1
INSERT INTO item (id, name) VALUES (9, 'd')
  ERROR 428C9
INSERT INTO item (id, name) OVERRIDING SYSTEM VALUE VALUES (9, 'd') RETURNING id
  9
  INSERT 0 1
INSERT INTO item (id, name) OVERRIDING USER VALUE VALUES (9, 'e') RETURNING id
  4
  INSERT 0 1
INSERT INTO item (name, total) VALUES ('f', 1)
  ERROR 428C9
INSERT INTO item (name) VALUES ('toolong')
  ERROR 22001
INSERT INTO item (name) VALUES ('f', 1)
  ERROR 42601
INSERT INTO item (name, price) VALUES ('f')
  ERROR 42601
INSERT INTO item (name, name) VALUES ('f', 'g')
  ERROR 42701
INSERT INTO item (missing) VALUES (1)
  ERROR 42703
INSERT INTO item (name, quantity) VALUES ('f', true)
  ERROR 42804
INSERT INTO item DEFAULT VALUES
  ERROR 23502
INSERT INTO item (name, price) VALUES ('f', 1), ('g', -1)
  ERROR 23514
UPDATE item SET quantity = quantity + 1, price = DEFAULT WHERE name = 'c' RETURNING total
  3.03
  UPDATE 1
UPDATE item SET quantity = 5000
  ERROR 23514
UPDATE item SET name = NULL WHERE id = 1
  ERROR 23502
UPDATE item SET id = 5
  ERROR 428C9
UPDATE item SET total = 5
  ERROR 428C9
UPDATE item SET name = 'x', name = 'y'
  ERROR 42601
UPDATE item SET (name, quantity) = (SELECT 'z', item.id * 10) WHERE id = 2 RETURNING name, quantity, total
  z|20|20.20
  UPDATE 1
UPDATE item SET tags[2] = 7, tags[3] = 8 WHERE id = 1 RETURNING tags
  [2:3]={7,8}
  UPDATE 1
SELECT id, name, price, quantity, total FROM item ORDER BY id
  1|a|1.01|2|2.02
  2|z|1.01|20|20.20
  3|c|1.01|3|3.03
  4|e|1.01|2|2.02
  9|d|1.01|2|2.02
-- Unique keys and index maintenance
CREATE TABLE person (id int PRIMARY KEY, email text UNIQUE, team text, score int NOT NULL DEFAULT 0, active boolean DEFAULT true)
CREATE INDEX ON person (team DESC, score)
CREATE UNIQUE INDEX person_active_team ON person (lower(team)) WHERE active
INSERT INTO person VALUES (1, 'a', 'Red', 1), (2, NULL, 'Blue', 2), (3, NULL, 'Green', 3)
  INSERT 0 3
INSERT INTO person VALUES (1, 'z', 'Pink')
  ERROR 23505
INSERT INTO person VALUES (4, 'a', 'Pink')
  ERROR 23505
INSERT INTO person VALUES (4, 'b', 'RED')
  ERROR 23505
INSERT INTO person VALUES (4, 'b', 'RED', 4, false)
  INSERT 0 1
UPDATE person SET active = true WHERE id = 4
  ERROR 23505
UPDATE person SET id = id + 10 WHERE id < 3
  UPDATE 2
UPDATE person SET id = 3 WHERE id = 4
  ERROR 23505
SELECT id FROM person WHERE email = 'a'
  11
UPDATE person SET team = 'Gold', email = 'c' WHERE id = 11
  UPDATE 1
INSERT INTO person VALUES (5, 'a', 'red')
  INSERT 0 1
SELECT id, score FROM person WHERE team = 'Gold'
  11|1
SELECT id FROM person WHERE team = 'Red'
DELETE FROM person WHERE email = 'c' RETURNING id, team
  11|Gold
  DELETE 1
SELECT id FROM person WHERE team = 'Gold'
CREATE TABLE singleton (a int, b int, UNIQUE NULLS NOT DISTINCT (a, b))
INSERT INTO singleton VALUES (1, NULL), (NULL, NULL)
  INSERT 0 2
INSERT INTO singleton VALUES (1, NULL)
  ERROR 23505
-- ON CONFLICT
INSERT INTO person (id, team) VALUES (3, 'x'), (6, 'y'), (6, 'z') ON CONFLICT DO NOTHING RETURNING id, team
  6|y
  INSERT 0 1
INSERT INTO person (id, score) VALUES (3, 10), (7, 1) ON CONFLICT (id) DO UPDATE SET score = person.score + excluded.score RETURNING id, team, score
  3|Green|13
  7|NULL|1
  INSERT 0 2
INSERT INTO person (id, email) VALUES (8, 'a') ON CONFLICT (email) DO UPDATE SET id = excluded.id RETURNING id, team
  8|red
  INSERT 0 1
INSERT INTO person (id, email) VALUES (9, 'a') ON CONFLICT ON CONSTRAINT person_email_key DO UPDATE SET score = 1 WHERE person.score > 100
  INSERT 0 0
INSERT INTO person AS p (id, team) VALUES (9, 'BLUE') ON CONFLICT (lower(team)) WHERE active DO UPDATE SET score = p.score * 2 RETURNING p.id, p.score
  12|4
  INSERT 0 1
INSERT INTO person (id, team) VALUES (9, 'BLUE') ON CONFLICT (lower(team)) DO NOTHING
  ERROR 42P10
INSERT INTO person (id) VALUES (3), (3) ON CONFLICT (id) DO UPDATE SET score = 0
  ERROR 21000
INSERT INTO person (id) VALUES (20), (20) ON CONFLICT (id) DO UPDATE SET score = 0
  ERROR 21000
INSERT INTO person (id, email) VALUES (21, 'a') ON CONFLICT (id) DO NOTHING
  ERROR 23505
INSERT INTO person (id) VALUES (3) ON CONFLICT (score) DO NOTHING
  ERROR 42P10
INSERT INTO person (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET score = score + 1
  ERROR 42702
INSERT INTO person (id) VALUES (3) ON CONFLICT DO UPDATE SET score = 1
  ERROR 42601
INSERT INTO person (id) VALUES (3) ON CONFLICT ON CONSTRAINT missing DO NOTHING
  ERROR 42704
INSERT INTO person (id, score) SELECT n, n FROM generate_series(6, 9) n ON CONFLICT (id) DO UPDATE SET score = excluded.score
  INSERT 0 4
SELECT * FROM person ORDER BY id
  3|NULL|Green|13|t
  4|b|RED|4|f
  6|NULL|y|6|t
  7|NULL|NULL|7|t
  8|a|red|8|t
  9|NULL|NULL|9|t
  12|NULL|Blue|4|t
-- A table with no primary key, joins and data-modifying WITH
CREATE TABLE event (person_id int, note text)
INSERT INTO event VALUES (generate_series(3, 4), 'first')
  INSERT 0 2
INSERT INTO event SELECT * FROM event
  INSERT 0 2
UPDATE person p SET score = score + 100 FROM event e WHERE e.person_id = p.id RETURNING p.id, p.score, e.note
  3|113|first
  4|104|first
  UPDATE 2
DELETE FROM event USING person WHERE person.id = event.person_id AND NOT person.active
  DELETE 2
WITH moved AS (DELETE FROM event RETURNING *) INSERT INTO event SELECT person_id + 1, 'moved' FROM moved
  INSERT 0 2
WITH changed AS (UPDATE event SET note = 'again' RETURNING note) SELECT count(*), min(note), (SELECT min(note) FROM event) FROM changed
  2|again|moved
SELECT * FROM event
  4|again
  4|again
BEGIN READ ONLY
DELETE FROM event
  ERROR 25006
ROLLBACK
-- A WITH query that an assignment starts can write the row first.
CREATE TABLE ledger (id int PRIMARY KEY, code int UNIQUE, balance int, note int)
INSERT INTO ledger SELECT n, n * 10, 100, 0 FROM generate_series(1, 5) n
  INSERT 0 5
WITH w AS (UPDATE ledger SET code = 21, balance = balance - 30 WHERE id = 2 RETURNING *) UPDATE ledger SET note = (SELECT balance FROM w) WHERE id = 2 RETURNING *
  UPDATE 0
WITH w AS (DELETE FROM ledger WHERE id = 1 RETURNING *) UPDATE ledger SET note = (SELECT count(*) FROM w) WHERE id < 3 RETURNING id
  2
  UPDATE 1
WITH w AS (UPDATE ledger SET code = 31 WHERE id = 3 RETURNING *) INSERT INTO ledger VALUES (3, 0, 0, 0) ON CONFLICT (id) DO UPDATE SET note = (SELECT code FROM w)
  INSERT 0 0
WITH w AS (UPDATE ledger SET code = 32 WHERE id = 3 RETURNING *) INSERT INTO ledger VALUES (3, 0, 0, 0) ON CONFLICT (id) DO UPDATE SET note = 1 WHERE EXISTS (SELECT FROM w)
  INSERT 0 0
WITH w AS (UPDATE ledger SET code = 41 WHERE id = 4 RETURNING *) MERGE INTO ledger USING (SELECT 4 AS k) s ON id = k WHEN MATCHED THEN UPDATE SET note = (SELECT code FROM w)
  ERROR 21000
WITH w AS (UPDATE ledger SET id = 50 WHERE id = 5 RETURNING id), v AS (UPDATE ledger SET note = (SELECT id FROM w) WHERE id = 5 RETURNING id) SELECT count(*) FROM v
  0
SELECT * FROM ledger ORDER BY id
  2|21|70|1
  3|32|100|0
  4|40|100|0
  50|50|100|0
SELECT id, code FROM ledger WHERE code > 0 ORDER BY code
  2|21
  3|32
  4|40
  50|50
