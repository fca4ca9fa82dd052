-- pg_settings has numbers in the base unit, where SHOW has the largest exact unit.
SET statement_timeout = '2min'
SET work_mem = '8MB'
SELECT name, setting::int, unit, current_setting(name) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout', 'work_mem', 'log_min_duration_statement', 'extra_float_digits') ORDER BY 1
  extra_float_digits|1|NULL|1
  lock_timeout|0|ms|0
  log_min_duration_statement|-1|ms|-1
  statement_timeout|120000|ms|2min
  work_mem|8192|kB|8MB
SELECT setting, boot_val, reset_val FROM pg_settings WHERE name = 'deadlock_timeout'
  1000|1000|1000
