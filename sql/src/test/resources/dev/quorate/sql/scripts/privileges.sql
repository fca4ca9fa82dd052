CREATE ROLE script_reader LOGIN PASSWORD 'secret'
CREATE ROLE script_writers
CREATE USER script_writer IN ROLE script_writers
CREATE ROLE script_reader
  ERROR 42710
CREATE TABLE secret (id serial PRIMARY KEY, note text)
CREATE VIEW summary AS SELECT count(*) FROM secret
GRANT SELECT ON summary TO script_reader
GRANT INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO script_writers
GRANT script_writer TO script_writers
  ERROR 0LP01
GRANT USAGE ON secret TO script_reader
  ERROR 0LP01
SET SESSION AUTHORIZATION script_reader
SELECT current_user, session_user
  script_reader|script_reader
SELECT * FROM secret
  ERROR 42501
SELECT * FROM summary
  0
SELECT (SELECT max(id) FROM secret)
  ERROR 42501
INSERT INTO secret VALUES (1)
  ERROR 42501
TRUNCATE secret
  ERROR 42501
DROP TABLE secret
  ERROR 42501
CREATE TABLE mine (a int)
  ERROR 42501
CREATE SCHEMA mine
  ERROR 42501
CREATE ROLE script_other
  ERROR 42501
ALTER ROLE script_reader SUPERUSER
  ERROR 42501
ALTER ROLE script_reader PASSWORD 'changed'
GRANT script_writers TO script_reader
  ERROR 42501
SET ROLE script_writers
  ERROR 42501
SELECT set_config('role', 'script_writers', false)
  ERROR 42501
SET SESSION AUTHORIZATION script_writer
INSERT INTO secret (note) VALUES ('needs the sequence')
  ERROR 42501
INSERT INTO secret VALUES (1, 'a')
  INSERT 0 1
INSERT INTO secret VALUES (2, 'b') RETURNING id
  ERROR 42501
UPDATE secret SET note = 'c'
  UPDATE 1
UPDATE secret SET note = 'c' WHERE id = 1
  ERROR 42501
DELETE FROM secret
  ERROR 42501
SET ROLE script_writers
SELECT current_user, session_user
  script_writers|script_writer
RESET SESSION AUTHORIZATION
GRANT pg_read_all_data TO script_reader
REVOKE INSERT ON secret FROM script_writers
GRANT CREATE ON SCHEMA public TO script_writer
SET ROLE script_reader
SELECT * FROM secret
  1|c
SELECT * FROM secret FOR UPDATE
  ERROR 42501
UPDATE secret SET note = 'd'
  ERROR 42501
SET ROLE script_writer
INSERT INTO secret VALUES (3, 'c')
  ERROR 42501
CREATE TABLE mine (a int)
INSERT INTO mine VALUES (1)
  INSERT 0 1
ALTER TABLE mine OWNER TO script_reader
  ERROR 42501
RESET ROLE
DROP ROLE script_writer
  ERROR 2BP01
DROP TABLE mine, secret CASCADE
REVOKE ALL ON SCHEMA public FROM script_writer
DROP ROLE script_writer, script_writers, script_reader
SET ROLE script_reader
  ERROR 22023
CREATE ROLE script_administrator SUPERUSER
SET ROLE script_administrator
CREATE SCHEMA AUTHORIZATION CURRENT_USER
ALTER SCHEMA script_administrator OWNER TO SESSION_USER
SELECT pg_get_userbyid(nspowner) = session_user FROM pg_namespace WHERE nspname = current_user
  t
RESET ROLE
DROP SCHEMA script_administrator
DROP ROLE script_administrator
