CREATE TABLE account (id smallserial PRIMARY KEY, secret text, note text)
INSERT INTO account (secret) VALUES ('confidential')
  INSERT 0 1
CREATE USER script_writer
GRANT INSERT, UPDATE, DELETE ON account TO script_writer
SET ROLE script_writer
-- A whole row or a system column of the target needs SELECT.
UPDATE account SET note = '' RETURNING to_json(account)
  ERROR 42501
UPDATE account a SET note = '' RETURNING to_json(a.*)
  ERROR 42501
UPDATE account SET note = '' RETURNING (account).secret
  ERROR 42501
UPDATE account SET note = '' RETURNING (SELECT account::text)
  ERROR 42501
UPDATE account SET note = '' RETURNING tableoid > 0
  ERROR 42501
UPDATE account SET note = account::text
  ERROR 42501
DELETE FROM account WHERE account::text LIKE '%confidential%'
  ERROR 42501
DELETE FROM account RETURNING account::text
  ERROR 42501
INSERT INTO account VALUES (5) RETURNING account::text
  ERROR 42501
INSERT INTO account VALUES (5) RETURNING xmax
  ERROR 42501
MERGE INTO account USING (SELECT 1) source ON account::text LIKE '%c%' WHEN MATCHED THEN DELETE
  ERROR 42501
UPDATE account SET note = source::text FROM (SELECT 1) source RETURNING source::text
  (1)
  UPDATE 1
RESET ROLE
-- The predefined roles have USAGE on schemas, and not on sequences.
CREATE SCHEMA hidden
CREATE TABLE hidden.depot (id serial)
CREATE USER script_reports IN ROLE pg_read_all_data
CREATE USER script_loader IN ROLE pg_write_all_data
SET ROLE script_reports
SELECT nextval('hidden.depot_id_seq')
  ERROR 42501
SELECT count(*) FROM hidden.depot
  0
SELECT has_schema_privilege('hidden', 'USAGE'), has_schema_privilege('hidden', 'CREATE'), has_sequence_privilege('hidden.depot_id_seq', 'USAGE')
  t|f|f
SET search_path = hidden
SELECT is_called FROM depot_id_seq
  f
SET ROLE script_loader
INSERT INTO depot DEFAULT VALUES
  INSERT 0 1
SELECT currval('depot_id_seq')
  ERROR 42501
SELECT pg_sequence_last_value('depot_id_seq')
  ERROR 42501
RESET ROLE
