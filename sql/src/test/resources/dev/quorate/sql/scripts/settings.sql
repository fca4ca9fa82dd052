SET statement_timeout = 90000
SHOW statement_timeout
  90s
SET lock_timeout = '1.5min'
SELECT current_setting('lock_timeout')
  90s
SET lock_timeout = '5 parsecs'
  ERROR 22023
SET lock_timeout = -1
  ERROR 22023
SET work_mem = '2048kB'
SHOW work_mem
  2MB
SET TIME ZONE 'europe/paris'
SHOW timezone
  Europe/Paris
SELECT '2027-01-01 00:00+00'::timestamptz
  2027-01-01 01:00:00+01
SET TIME ZONE -7
SHOW timezone
  <-07>+07
SELECT '2027-01-01 00:00+00'::timestamptz
  2026-12-31 17:00:00-07
SET TIME ZONE 'Mars/Olympus'
  ERROR 22023
SET search_path = "My Schema", '$user', public
SHOW search_path
  "My Schema", "$user", public
SELECT set_config('search_path', '', false), current_schema()
  |NULL
SET missing = 1
  ERROR 42704
SHOW missing
  ERROR 42704
SET server_version = '16'
  ERROR 55P02
SET extra_float_digits = 4
  ERROR 22023
SET app.tenant = 'acme'
BEGIN
SET LOCAL app.tenant = 'local'
SET application_name = 'kept'
SELECT current_setting('app.tenant'), current_setting('app.other', true)
  local|NULL
COMMIT
SELECT current_setting('app.tenant'), current_setting('application_name')
  acme|kept
SELECT set_config('app.tenant', 'failed', false), 1 / (SELECT 0)
  ERROR 22012
SHOW app.tenant
  acme
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ
SHOW default_transaction_isolation
  repeatable read
RESET ALL
SELECT current_setting('search_path'), current_setting('statement_timeout')
  "$user", public|0
SET lc_numeric = 'en_US.UTF-8'
SET lc_monetary = 'en_US.UTF-8'
  ERROR 0A000
SET lc_time = 'de_DE.UTF-8'
  ERROR 0A000
SET default_tablespace = ''
SET default_tablespace = fast
  ERROR 0A000
SET default_table_access_method = columnar
  ERROR 0A000
SET password_encryption = md5
  ERROR 0A000
SET backslash_quote = off
  ERROR 0A000
SET TIME ZONE 'America/Sao_Paulo'
SELECT to_char(timestamptz '2018-01-01', 'TZ'), to_char(timestamptz '2026-01-01', 'TZ')
  -02|-03
