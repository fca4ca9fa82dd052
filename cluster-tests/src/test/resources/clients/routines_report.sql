\df
\df+ ledger.post
\sf ledger.post
\sf transfer
\d audit_all
\ddp
SELECT pg_get_triggerdef(oid), tgenabled, obj_description(oid, 'pg_trigger')
FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
CALL transfer(1, 2, 5);
COPY account (id, name) FROM STDIN;
3	Cy
4	Di
\.
COPY solvent FROM STDIN;
5	ignored
\.
SELECT * FROM solvent;
SELECT * FROM audit ORDER BY id;
\set ON_ERROR_STOP off
\set VERBOSITY sqlstate
SELECT * FROM ledger.post((1, 1));
INSERT INTO account VALUES (9, 'ANN');
SELECT * FROM account ORDER BY id;
-- An audit trigger sees its client, although it runs on the coordinator.
CREATE TABLE note (id int, body text);
CREATE TABLE note_audit (query text, address inet, has_port boolean);
CREATE FUNCTION audit_note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO note_audit VALUES (rtrim(current_query(), ';'), inet_client_addr(), inet_client_port() > 1023);
  RETURN NULL;
END $$;
CREATE TRIGGER audited AFTER INSERT OR UPDATE ON note FOR EACH ROW EXECUTE FUNCTION audit_note();
INSERT INTO note VALUES (-1,'it''s $2');
BEGIN;
UPDATE note SET body = body || 'x' WHERE id < 10;
COMMIT;
SELECT * FROM note_audit ORDER BY query;
