-- A conflict target uses the table's alias.
CREATE TABLE member (id serial PRIMARY KEY, email varchar(3), nickname text, deleted_at date)
CREATE UNIQUE INDEX ON member (email) WHERE deleted_at IS NULL
CREATE UNIQUE INDEX ON member (lower(nickname))
INSERT INTO member AS m VALUES (-1, 'a', 'x'), (-2, 'a', 'y') ON CONFLICT (email) WHERE m.deleted_at IS NULL DO NOTHING
  INSERT 0 1
INSERT INTO member AS m VALUES (-3, 'b', 'X') ON CONFLICT (lower(m.nickname)) DO NOTHING
  INSERT 0 0
INSERT INTO member AS m VALUES (-3, 'b', 'X') ON CONFLICT (lower(member.nickname)) DO NOTHING
  ERROR 42P01
-- An invalid constant draws no sequence value.
INSERT INTO member (email) VALUES ('abcdef')
  ERROR 22001
INSERT INTO member (email) VALUES ('abc') RETURNING id
  1
  INSERT 0 1
-- The SQLSTATEs that idempotent migrations catch
ALTER TABLE member ADD CONSTRAINT once UNIQUE (nickname), ADD CONSTRAINT positive CHECK (id <> 0)
ALTER TABLE member ADD CONSTRAINT once UNIQUE (nickname)
  ERROR 42P07
ALTER TABLE member ADD CONSTRAINT once CHECK (true)
  ERROR 42710
ALTER TABLE member ADD CONSTRAINT positive UNIQUE (nickname)
  ERROR 42710
ALTER TABLE member ADD CONSTRAINT member_pkey PRIMARY KEY (id)
  ERROR 42P16
COMMENT ON INDEX missing IS 'unused'
  ERROR 42P01
ALTER INDEX missing RENAME TO other
  ERROR 42P01
REINDEX INDEX missing
  ERROR 42P01
DROP INDEX missing
  ERROR 42704
-- A dump qualifies the functions of an extension.
CREATE SCHEMA extensions
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA extensions
COMMENT ON EXTENSION "uuid-ossp" IS 'UUIDs'
CREATE TABLE booking (id uuid DEFAULT extensions.uuid_generate_v4() NOT NULL)
ALTER SCHEMA extensions RENAME TO library
INSERT INTO booking VALUES (DEFAULT), (library.uuid_generate_v4())
  INSERT 0 2
-- The temporary schema is current before it has a table.
SET search_path = pg_temp, public
SELECT current_schema() LIKE 'pg_temp%', (current_schemas(true))[2] = current_schema()
  t|t
