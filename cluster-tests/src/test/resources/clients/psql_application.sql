\i schema.sql
\dt
\di
\dv
\ds
\dn
\dT
\d
\d customer
\d shipment
\d scan
\d large_shipment
\d shipment_by_customer
\d shipment_by_note
\d invoice_number
\d shipment_id_seq
\d+ customer
\df
\dp
\du quorate_reader
\copy customer (name, country, credit) FROM 'customers.csv' CSV HEADER
\copy (SELECT id, name, country, credit FROM customer ORDER BY id) TO STDOUT WITH (FORMAT csv, HEADER)
\copy customer (name, credit) TO STDOUT
SELECT count(*) AS customer_count FROM customer \gset
\echo :customer_count
SELECT id, name, credit * 2 AS doubled FROM customer \gdesc
\set FETCH_COUNT 2
SELECT name, credit FROM customer ORDER BY name;
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO quorate_reader;
\ddp
