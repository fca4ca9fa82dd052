# Operator commands called a user's overload as the superuser

Status: fixed

**Found by** an independent tester (a model), with `operator_command_runs_user_function.py`.

**Symptom.** The archiver, `backup` and `verify` ran `public.quote_ident(name)` and the like.

**Cause.** `AdminConnection` used unqualified names with arguments that need a cast, so an exact overload in the search path won.

**Fix.** It names `pg_catalog` in each call, and so does the JDBC wrapper. `migrate` and subscriptions already had an empty search path.
`bench` is unchanged: like pgbench, it runs an application's statements on the tables of its search path.

**Failed attempts.** A search path of `pg_catalog` for the session was rejected: `quorate_verify_table` ran the functions of indexes with
it.

**Cost.** None.

**Test.** `OperatorSecurityIT.commandsIgnoreTheOverloadsAndDefaultsOfUsers`.
