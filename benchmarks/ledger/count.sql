-- The dispatches, moves and batches that have committed since the load.
SELECT (SELECT count(*) FROM shipment WHERE id > 1000000000000)
    + (SELECT sum(scan_count) FROM warehouse) + (SELECT count(*) FROM batch_run);
