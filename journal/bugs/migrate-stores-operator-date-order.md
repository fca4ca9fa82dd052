# `quorate migrate` takes a date order in `--source` for the server's

Status: open

**Found by** an independent tester (a model), with `migrate_stores_operator_date_order.py`.

**Symptom.** With `options='-c datestyle=ISO,YMD'` in `--source` and `DMY` on the server, a role with `DateStyle = ISO` read `01/02/03` as another date than in PostgreSQL. Once, a cutover's refresh also merged an owner's global and per-database `DateStyle`.

**Cause.** The order is read from a session that has the operator's options.

**Fix.** Not tried, for lack of time. A session without those options would give the right order.

**Cost.** None.

**Test.** None.
