\d amount
\d a_change
\d audit
\d revenue
\dD
\dT public.(a*|c*)
\dm
SELECT extname FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1;
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1;
SELECT obj_description('currency'::regtype, 'pg_type'), col_description('amount'::regclass, 1), obj_description('revenue'::regclass, 'pg_class');
INSERT INTO stay (id, room, during) VALUES (4, 2, '(,)') RETURNING *;
SELECT * FROM stay WHERE details @> '{"guests": 2}';
SELECT * FROM audit ORDER BY 1;
SELECT * FROM revenue, best;
