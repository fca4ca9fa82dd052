INSERT INTO ledger_config VALUES (5000);
INSERT INTO warehouse (id, name, unit_rate) SELECT n, E'dock\t"Å"\\' || n, 100 + n FROM generate_series(1, 100) n;
INSERT INTO inventory (warehouse_id, sku, on_hand) SELECT 1 + n / 20, 1 + n % 20, n FROM generate_series(0, 1999) n;
INSERT INTO account SELECT n, -n FROM generate_series(1, 1000) n;
INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest)
    SELECT 1 + n % 1000, 1 + n % 100, 1 + n % 20, 1 + n % 50, md5(n::text) FROM generate_series(1, 5000) n;
INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind) SELECT id, 1, location_id, 'dispatched' FROM shipment;
INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) SELECT id, 1, customer_id, quantity FROM shipment;
INSERT INTO batch_run (first_shipment_id) VALUES (1), (2);
