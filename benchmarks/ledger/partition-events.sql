-- Partitions the events of a loaded ledger: one partition for the loaded shipments, and 100 for new ones.
BEGIN;
ALTER TABLE shipment_event RENAME TO shipment_event_loaded;
CREATE TABLE shipment_event (LIKE shipment_event_loaded INCLUDING ALL) PARTITION BY RANGE (shipment_id);
ALTER TABLE shipment_event ATTACH PARTITION shipment_event_loaded FOR VALUES FROM (0) TO (1000000000000);
SELECT format('CREATE TABLE shipment_event_%s PARTITION OF shipment_event FOR VALUES FROM (%s) TO (%s)',
    n, 1000000000000 + n * 100000, CASE WHEN n < 99 THEN (1000000100000 + n * 100000)::text ELSE 'MAXVALUE' END)
FROM generate_series(0, 99) AS n \gexec
COMMIT;
