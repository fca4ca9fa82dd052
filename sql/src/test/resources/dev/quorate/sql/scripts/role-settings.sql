CREATE ROLE app LOGIN
CREATE ROLE manager CREATEROLE
CREATE ROLE boss SUPERUSER
ALTER ROLE app SET default_transaction_isolation = 'read committed'
ALTER USER app SET search_path TO "My Schema", '$user', public
ALTER ROLE app SET TIME ZONE 'Europe/Paris'
ALTER ROLE app SET statement_timeout = 90000
ALTER ROLE app SET my.tenant = 'a=b'
ALTER ROLE app SET default_transaction_isolation = 'repeatable read'
SELECT rolconfig FROM pg_roles WHERE rolname = 'app'
  {"default_transaction_isolation=repeatable read","search_path=\"My Schema\", \"$user\", public",TimeZone=Europe/Paris,statement_timeout=90000,my.tenant=a=b}
ALTER ROLE app SET statement_timeout TO DEFAULT
ALTER ROLE app RESET TIME ZONE
ALTER ROLE app RESET work_mem
SELECT useconfig FROM pg_user WHERE usename = 'app'
  {"default_transaction_isolation=repeatable read","search_path=\"My Schema\", \"$user\", public",my.tenant=a=b}
ALTER ROLE app SET work_mem = 'lots'
  ERROR 22023
ALTER ROLE app SET no_such_setting = 1
  ERROR 42704
ALTER ROLE app RESET no_such_setting
  ERROR 42704
ALTER ROLE app SET server_version = '1'
  ERROR 55P02
ALTER ROLE app SET LOCAL work_mem = '1MB'
  ERROR 42601
ALTER ROLE missing SET work_mem = '1MB'
  ERROR 42704
ALTER ROLE pg_read_all_data SET work_mem = '1MB'
  ERROR 42939
ALTER ROLE app IN DATABASE missing SET work_mem = '1MB'
  ERROR 3D000
ALTER DATABASE missing SET work_mem = '1MB'
  ERROR 3D000
ALTER ROLE app IN DATABASE quorate SET work_mem = '1MB'
ALTER DATABASE quorate SET work_mem = '2MB'
ALTER ROLE ALL IN DATABASE quorate SET lock_timeout = '2s'
ALTER ROLE ALL SET work_mem = '3MB'
SELECT setdatabase <> 0, setrole <> 0, setconfig FROM pg_db_role_setting ORDER BY 1, 2
  f|f|{work_mem=3MB}
  f|t|{"default_transaction_isolation=repeatable read","search_path=\"My Schema\", \"$user\", public",my.tenant=a=b}
  t|f|{work_mem=2MB,lock_timeout=2s}
  t|t|{work_mem=1MB}
BEGIN
ALTER DATABASE quorate RESET ALL
ROLLBACK
ALTER ROLE app SET session_replication_role = local
SET ROLE app
ALTER ROLE CURRENT_USER SET lock_timeout = '1s'
ALTER ROLE app SET session_replication_role = replica
  ERROR 42501
ALTER ROLE app RESET session_replication_role
  ERROR 42501
ALTER ROLE app SET log_min_duration_statement = -1
  ERROR 42501
ALTER ROLE app SET my.tenant = 'c'
  ERROR 42501
ALTER ROLE manager SET lock_timeout = '1s'
  ERROR 42501
ALTER ROLE ALL SET lock_timeout = '1s'
  ERROR 42501
ALTER ROLE ALL IN DATABASE quorate SET lock_timeout = '1s'
  ERROR 42501
ALTER DATABASE quorate RESET ALL
  ERROR 42501
ALTER ROLE app RESET ALL
SELECT rolconfig FROM pg_roles WHERE rolname = 'app'
  {my.tenant=a=b,session_replication_role=local}
SET ROLE manager
ALTER ROLE app IN DATABASE quorate SET lock_timeout = '3s'
ALTER ROLE boss SET lock_timeout = '3s'
  ERROR 42501
RESET ROLE
ALTER ROLE app RENAME TO shop
SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'shop'::regrole AND setdatabase <> 0
  {work_mem=1MB,lock_timeout=3s}
DROP ROLE shop
ALTER ROLE ALL RESET work_mem
SELECT setdatabase <> 0, setrole <> 0, setconfig FROM pg_db_role_setting
  t|f|{work_mem=2MB,lock_timeout=2s}
