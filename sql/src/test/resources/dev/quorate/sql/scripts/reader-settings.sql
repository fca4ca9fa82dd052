-- No stored definition depends on the search path, role, temporary tables or time zone of its user.
CREATE TYPE state AS ENUM ('open', 'done')
CREATE SCHEMA hidden
CREATE TYPE hidden.level AS ENUM ('low', 'high')
CREATE SEQUENCE counter
CREATE TABLE job (id int PRIMARY KEY DEFAULT nextval('counter'), state state DEFAULT 'open'::state CHECK (state <= 'done'::state), level hidden.level DEFAULT 'low'::hidden.level, due timestamptz DEFAULT '2026-01-01 03:00', is_open bool GENERATED ALWAYS AS (state = 'open'::state) STORED, source regclass DEFAULT 'counter', kind regtype DEFAULT 'state')
CREATE UNIQUE INDEX ON job (due) WHERE state = 'open'::public.state
CREATE INDEX ON job ((state = ANY ('{done}'::_state)), (state < state('done')))
CREATE INDEX ON job (id) WHERE level = 'high'::hidden.level
CREATE INDEX ON job (id) WHERE source = 'counter'::regclass AND kind = 'state'::regtype AND due > '2026-01-01'
CREATE VIEW open_job AS SELECT id, enum_first(NULL::state) AS first, state('done') AS last FROM job WHERE state = 'open'::state AND source = 'counter'::regclass AND source = regclass('counter') AND due > '2026-01-01'
INSERT INTO job DEFAULT VALUES
  INSERT 0 1
SET search_path = ''
SELECT * FROM public.job
  1|open|low|2026-01-01 03:00:00+00|t|public.counter|public.state
SELECT * FROM public.open_job
  1|open|done
INSERT INTO public.job DEFAULT VALUES ON CONFLICT (due) WHERE state = 'open' DO NOTHING
  INSERT 0 0
UPDATE public.job SET state = 'done' WHERE state = 'open' RETURNING is_open
  f
  UPDATE 1
-- Other objects with the same names come first in the path.
CREATE SCHEMA billing
CREATE TYPE billing.state AS ENUM ('done', 'open')
CREATE SEQUENCE billing.counter START 100
CREATE TEMP TABLE counter (id int)
SET search_path = billing, public
SET TimeZone = 'America/New_York'
INSERT INTO job DEFAULT VALUES RETURNING *
  3|open|low|2025-12-31 22:00:00-05|t|public.counter|public.state
  INSERT 0 1
SELECT id FROM job WHERE state = 'open'
  3
SELECT id FROM job WHERE source = 'public.counter'::regclass AND kind = 'public.state'::regtype AND due > '2026-01-01'
SELECT * FROM open_job
  3|open|done
ALTER TABLE job ALTER id TYPE numeric
  ERROR 0A000
REINDEX TABLE job
CREATE TABLE job_copy (LIKE job INCLUDING ALL)
ALTER TABLE job_copy ALTER id TYPE numeric
INSERT INTO job_copy DEFAULT VALUES
  INSERT 0 1
SELECT * FROM job_copy WHERE state = 'open'
  4|open|low|2025-12-31 22:00:00-05|t|public.counter|public.state
-- The reader may not use the schema of a type.
CREATE ROLE worker
GRANT ALL ON job, public.counter TO worker
SET ROLE worker
UPDATE job SET level = 'high' WHERE state = 'open'
  UPDATE 1
SELECT id FROM job WHERE level = 'high'
  3
DELETE FROM job
  DELETE 2
INSERT INTO job DEFAULT VALUES RETURNING level
  low
  INSERT 0 1
