\i schema.sql
SELECT * FROM information_schema.tables WHERE table_schema = 'public' AND table_type = 'BASE TABLE' ORDER BY table_name;
SELECT * FROM information_schema.columns
    WHERE table_schema = 'public' AND table_name <> 'large_shipment' ORDER BY table_name, ordinal_position;
SELECT * FROM information_schema.sequences ORDER BY sequence_name;
SELECT * FROM information_schema.table_constraints
    WHERE table_schema = 'public' AND constraint_name NOT LIKE '%not_null' ORDER BY constraint_name;
SELECT * FROM information_schema.check_constraints
    WHERE constraint_schema = 'public' AND constraint_name NOT LIKE '%not_null';
SELECT * FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY constraint_name, ordinal_position;
SELECT * FROM information_schema.constraint_column_usage WHERE table_schema = 'public' ORDER BY constraint_name, column_name;
SELECT * FROM information_schema.referential_constraints ORDER BY constraint_name;
GRANT SELECT, UPDATE ON scan TO quorate_reader;
SELECT * FROM information_schema.table_privileges WHERE table_name = 'scan' ORDER BY grantee, privilege_type;
SELECT * FROM pg_tables WHERE schemaname = 'public' ORDER BY tablename;
SELECT * FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname;
SELECT * FROM pg_sequences ORDER BY sequencename;
SELECT size, pg_size_pretty(size) FROM unnest(ARRAY[0, 10239, 10240, -123456, 10485247, 10485248, 9223372036854775807]) size;
