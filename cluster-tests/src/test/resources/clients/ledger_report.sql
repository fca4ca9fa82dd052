-- Every definition and row of the ledger, and the positions of its sequences.
\d public.*
SELECT format('SELECT %L, count(*), md5(string_agg(t::text, '','' ORDER BY t::text)) FROM %I t', tablename, tablename)
    FROM pg_tables WHERE schemaname = 'public' ORDER BY tablename \gexec
INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest) VALUES (1, 1, 1, 1, '') RETURNING id;
INSERT INTO batch_run (first_shipment_id) VALUES (3) RETURNING id;
