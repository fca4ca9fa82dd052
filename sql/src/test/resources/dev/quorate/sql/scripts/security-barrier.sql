-- With security_barrier, the conditions of a view come first, even for its owner.
CREATE TABLE rate (id int PRIMARY KEY, tenant_id int, note text)
INSERT INTO rate VALUES (1, 1, '10'), (2, 2, 'secret')
  INSERT 0 2
CREATE VIEW own WITH (security_barrier) AS SELECT * FROM rate WHERE tenant_id IN (SELECT 1)
SELECT id FROM own WHERE note::int > 0
  1
ALTER VIEW own RENAME TO own_rate
SELECT reloptions FROM pg_class WHERE relname = 'own_rate'
  {security_barrier=true}
ALTER VIEW own_rate SET (security_barrier = false)
SELECT reloptions FROM pg_class WHERE relname = 'own_rate'
  {security_barrier=false}
ALTER TABLE own_rate RESET (security_barrier)
SELECT reloptions FROM pg_class WHERE relname = 'own_rate'
  NULL
CREATE OR REPLACE VIEW own_rate WITH (security_barrier = 'yes') AS SELECT * FROM rate WHERE tenant_id = 1
SELECT id FROM own_rate WHERE note::int > 0 FOR UPDATE SKIP LOCKED
  1
CREATE OR REPLACE VIEW own_rate AS SELECT * FROM rate
SELECT reloptions FROM pg_class WHERE relname = 'own_rate'
  NULL
ALTER VIEW own_rate SET (security_barrier = 100)
  ERROR 22023
ALTER VIEW own_rate SET (security_barrier, security_barrier)
  ERROR 22023
ALTER VIEW own_rate SET (fillfactor = 50)
  ERROR 22023
