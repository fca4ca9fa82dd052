-- Only a superuser changes what is logged.
CREATE ROLE clerk
SET log_statement = 'all'
SET ROLE clerk
SET log_statement = 'none'
  ERROR 42501
SET "LOG_STATEMENT" = 'none'
  ERROR 42501
SET LOCAL log_statement TO DEFAULT
  ERROR 42501
RESET log_statement
  ERROR 42501
SELECT set_config('Log_Statement', NULL, true)
  ERROR 42501
DO $$ BEGIN SET log_statement = 'none'; END $$
  ERROR 42501
DO $$ BEGIN RESET log_statement; END $$
  ERROR 42501
SET log_min_duration_statement = -1
  ERROR 42501
SET deadlock_timeout = '2s'
  ERROR 42501
SET lc_messages = 'C'
  ERROR 42501
SET session_replication_role = origin
  ERROR 42501
SELECT setting, context FROM pg_settings WHERE name = 'log_statement'
  all|superuser
RESET ROLE
RESET log_statement
SHOW log_statement
  none
