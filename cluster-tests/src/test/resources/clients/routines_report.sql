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
