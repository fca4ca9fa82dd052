-- dispatch.sql as one call.
\set origin CASE WHEN random(1, 100) <= :hot_percent THEN random_zipfian(1, 30000, 1.01) ELSE random(1, 30000) END
\set customer CASE WHEN random(1, 100) <= :hot_percent THEN random_zipfian(1, 1000000, 1.01) ELSE random(1, 1000000) END
\set service 1000000 + CASE WHEN random(1, 100) <= :hot_percent THEN random_zipfian(1, 4000, 1.01) ELSE random(1, 4000) END
\set sku random(1, 20)
\set quantity random(1, 50)
\set nonce random(1, 1000000000000)
SELECT dispatch_shipment(:origin, :customer, :service, :sku, :quantity, :nonce);
