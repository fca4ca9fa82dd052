# A comment with an asterisk turned off the wrapper's failover

Status: fixed

**Found by** an independent tester (a model): `comment_defeats_failover.py`.

**Symptom.** A statement that began with Hibernate's `/* select count(*) ... */` got 08007 and a closed connection.

**Cause.** A regular expression skipped comments, and stopped at the first asterisk. The words `temp table` or `set_config` in a
string or comment had the same effect.

**Fix.** `SqlKind` removes comments and strings with pgjdbc's own scanner before it classifies.

**Cost.** One copy of each statement's text; not measured.

**Test.** `SqlKindTest`. Its case of a nested comment before COMMIT expected the misreading, and now expects CONTROL.
