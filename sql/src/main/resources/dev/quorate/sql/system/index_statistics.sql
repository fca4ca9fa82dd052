-- The statistics views of indexes.

CREATE VIEW pg_stat_all_indexes AS
SELECT t.relid, x.indexrelid, t.schemaname, t.relname, i.relname AS indexrelname,
  s.idx_scan, s.idx_tup_read, s.idx_tup_fetch
FROM pg_stat_all_tables t
  JOIN pg_index x ON x.indrelid = t.relid
  JOIN pg_class i ON i.oid = x.indexrelid AND i.relkind = 'i'
  LEFT JOIN quorate_relation_counters s ON s.oid = i.oid;

CREATE VIEW pg_stat_user_indexes AS
SELECT relid, indexrelid, schemaname, relname, indexrelname, idx_scan, idx_tup_read, idx_tup_fetch
FROM pg_stat_all_indexes
WHERE schemaname NOT IN ('pg_catalog', 'information_schema');
