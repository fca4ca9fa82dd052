-- An added label is usable once its transaction has committed.
BEGIN
CREATE TYPE stage AS ENUM ('open')
SELECT 'open'::stage
  open
COMMIT
BEGIN
ALTER TYPE stage ADD VALUE 'closed'
SELECT 'open'::stage, enum_first(NULL::stage), enum_range(NULL, 'open'::stage)
  open|open|{open}
SELECT '{closed}'::stage[]
  ERROR 55P04
ROLLBACK
BEGIN
ALTER TYPE stage ADD VALUE 'closed'
SELECT enum_range(NULL::stage)
  ERROR 55P04
ROLLBACK
BEGIN
ALTER TYPE stage ADD VALUE 'closed'
COMMIT
SELECT 'closed'::stage, enum_last(NULL::stage)
  closed|closed
