CREATE ROLE warehouse;
GRANT USAGE ON SCHEMA public TO warehouse;
CREATE FUNCTION get_state(statement text) RETURNS text LANGUAGE plpgsql
  AS $$ BEGIN EXECUTE statement; RETURN 'done'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$;
SET ROLE warehouse;
UPDATE available SET amount = amount + 1 RETURNING *;
SELECT get_state('UPDATE available SET amount = 0'), get_state('UPDATE available SET amount = 100'),
  get_state('SELECT cost FROM stock');
UPDATE available SET amount = DEFAULT RETURNING amount;
RESET ROLE;
SELECT policyname, roles, cmd, obj_description(oid, 'pg_policy')
FROM pg_policies JOIN pg_policy ON polname = policyname ORDER BY 1;
ALTER POLICY own ON stock USING (site = 1);
\d stock
SELECT column_name, privilege_type FROM information_schema.column_privileges
WHERE table_name = 'stock' AND grantee = 'PUBLIC' ORDER BY 1, 2;
DROP OWNED BY warehouse;
DROP ROLE warehouse;
