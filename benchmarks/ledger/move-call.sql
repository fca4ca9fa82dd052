-- move.sql as one call.
\set shipment_id random(1, :shipments)
\set destination CASE WHEN random(1, 100) <= :hot_percent THEN random_zipfian(1, 30000, 1.01) ELSE random(1, 30000) END
SELECT move_shipment(:shipment_id, :destination);
