CREATE TABLE posting (account text, amount int, note text)
INSERT INTO posting VALUES ('a', 1), ('a', 2), ('b', 5)
  INSERT 0 3
CREATE MATERIALIZED VIEW balance (name) AS SELECT account, sum(amount) AS total FROM posting GROUP BY account
  SELECT 2
CREATE MATERIALIZED VIEW IF NOT EXISTS balance AS SELECT 1
CREATE MATERIALIZED VIEW copied AS SELECT * FROM posting WITH NO DATA
CREATE VIEW large AS SELECT * FROM balance WHERE total > 4
SELECT * FROM copied
  ERROR 55000
-- The error does not depend on whether the scan starts, unless a constant condition excludes it.
SELECT * FROM copied LIMIT 0
  ERROR 55000
SELECT * FROM posting LEFT JOIN copied USING (account) WHERE posting.amount < 0
  ERROR 55000
SELECT (SELECT count(*) FROM copied) FROM posting WHERE amount < 0
  ERROR 55000
DELETE FROM posting WHERE amount < 0 AND note IN (SELECT note FROM copied)
  ERROR 55000
SELECT * FROM copied WHERE 1 = 0
SELECT * FROM (TABLE copied) AS probe WHERE 1 <> 1 LIMIT 0
WITH unused AS (TABLE copied) SELECT 1
  1
SELECT CASE WHEN false THEN (SELECT count(*) FROM copied) ELSE 1 END
  1
SELECT coalesce(1, (SELECT count(*) FROM copied)), false AND EXISTS (TABLE copied)
  1|f
CREATE FUNCTION has_copy(is_populated bool) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN is_populated AND EXISTS (TABLE copied); END$$
SELECT has_copy(false)
  f
DROP FUNCTION has_copy
SELECT one FROM (SELECT 1 AS one, (SELECT count(*) FROM copied) AS unused) AS pair
  1
CREATE MATERIALIZED VIEW recopied AS TABLE copied WITH NO DATA
DROP MATERIALIZED VIEW recopied
INSERT INTO posting VALUES ('a', 10)
  INSERT 0 1
SELECT * FROM balance ORDER BY 1
  a|3
  b|5
REFRESH MATERIALIZED VIEW CONCURRENTLY balance
  ERROR 55000
CREATE UNIQUE INDEX ON balance (name)
REFRESH MATERIALIZED VIEW CONCURRENTLY balance
SELECT * FROM large WHERE name = 'a'
  a|13
CREATE UNIQUE INDEX ON copied (account)
REFRESH MATERIALIZED VIEW copied
  ERROR 23505
DROP INDEX copied_account_idx
INSERT INTO balance VALUES ('c', 1)
  ERROR 42809
UPDATE balance SET total = 0
  ERROR 42809
DELETE FROM balance
  ERROR 42809
TRUNCATE balance
  ERROR 42809
ALTER TABLE balance ADD COLUMN extra int
  ERROR 42809
CREATE TABLE child (name text REFERENCES balance (name))
  ERROR 42809
DROP TABLE balance
  ERROR 42809
DROP VIEW balance
  ERROR 42809
REFRESH MATERIALIZED VIEW posting
  ERROR 0A000
ALTER TABLE posting DROP COLUMN amount
  ERROR 2BP01
ALTER TABLE posting ALTER COLUMN amount TYPE bigint
  ERROR 0A000
ALTER TABLE posting RENAME TO entry
ALTER TABLE entry RENAME amount TO value
ALTER TABLE entry ADD COLUMN added int
ALTER MATERIALIZED VIEW balance RENAME COLUMN total TO value
ALTER MATERIALIZED VIEW balance RENAME TO totals
COMMENT ON MATERIALIZED VIEW totals IS 'sums'
BEGIN
REFRESH MATERIALIZED VIEW totals WITH NO DATA
ROLLBACK
REFRESH MATERIALIZED VIEW copied
SELECT * FROM totals ORDER BY 1
  a|13
  b|5
SELECT * FROM copied ORDER BY 2
  a|1|NULL
  a|2|NULL
  b|5|NULL
  a|10|NULL
SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1
  copied|t
  totals|t
SELECT relname, relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE oid >= 16384 AND relkind IN ('m', 'v', 'r') ORDER BY 1
  copied|m|NULL
  entry|r|NULL
  large|v|NULL
  totals|m|sums
-- A refresh has the privileges of the owner
CREATE ROLE refresher
ALTER MATERIALIZED VIEW totals OWNER TO refresher
REFRESH MATERIALIZED VIEW totals
  ERROR 42501
GRANT SELECT ON entry TO refresher
SET ROLE refresher
REFRESH MATERIALIZED VIEW totals
REFRESH MATERIALIZED VIEW copied
  ERROR 42501
SELECT * FROM copied
  ERROR 42501
RESET ROLE
DROP MATERIALIZED VIEW totals
  ERROR 2BP01
DROP MATERIALIZED VIEW copied
DROP TABLE entry
  ERROR 2BP01
DROP TABLE entry CASCADE
SELECT count(*) FROM pg_rewrite WHERE ev_class >= 16384
  0
DROP MATERIALIZED VIEW IF EXISTS totals
DROP ROLE refresher
-- Refreshes and index builds run as the owner
CREATE ROLE report_owner
CREATE FUNCTION require_owner(int) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT $1 / (current_user = 'report_owner')::int$$
CREATE MATERIALIZED VIEW owned_report AS SELECT require_owner(1) AS id WITH NO DATA
ALTER MATERIALIZED VIEW owned_report OWNER TO report_owner
REFRESH MATERIALIZED VIEW owned_report
CREATE INDEX ON owned_report (require_owner(id))
REINDEX TABLE owned_report
SELECT * FROM owned_report
  1
DROP MATERIALIZED VIEW owned_report
ALTER DEFAULT PRIVILEGES FOR ROLE report_owner REVOKE INSERT ON TABLES FROM report_owner
ALTER DEFAULT PRIVILEGES FOR ROLE report_owner GRANT INSERT ON TABLES TO report_owner
DROP ROLE report_owner
