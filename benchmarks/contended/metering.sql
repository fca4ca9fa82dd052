-- Records a usage event once, charges its tenant, and keeps the resulting credit.
\set tenant CASE WHEN random(1, 100) <= 20 THEN random_zipfian(1, 10000, 1.01) ELSE random(1, 10000) END
\set request random(1, 1000000000000000)
\set meter random(1, 4)
\set units random(1, 100)
BEGIN;
INSERT INTO usage_event VALUES (:request, :tenant, :units) ON CONFLICT DO NOTHING;
UPDATE tenant SET credit = credit - :units WHERE id = :tenant RETURNING credit \gset
INSERT INTO usage_total VALUES (:tenant, :meter, :units)
    ON CONFLICT (tenant_id, meter) DO UPDATE SET units = usage_total.units + excluded.units;
SAVEPOINT history;
INSERT INTO credit_history (tenant_id, credit) VALUES (:tenant, :credit);
RELEASE SAVEPOINT history;
COMMIT;
