-- Gives every row a tenant, and confines the role ledger_tenant to one. The role ledger_exempt is the control.
CREATE ROLE ledger_tenant;
CREATE ROLE ledger_exempt BYPASSRLS;
GRANT ALL ON ALL TABLES IN SCHEMA public TO ledger_tenant, ledger_exempt;
DO $$
DECLARE
    table_name text;
BEGIN
    FOREACH table_name IN ARRAY '{warehouse,inventory,account,shipment,shipment_event,ledger_entry}'::text[] LOOP
        EXECUTE format('ALTER TABLE %I ADD tenant_id integer NOT NULL DEFAULT 1, ENABLE ROW LEVEL SECURITY', table_name);
        EXECUTE format($policy$CREATE POLICY own ON %I USING (tenant_id = current_setting('app.tenant')::integer)$policy$, table_name);
    END LOOP;
END $$;
