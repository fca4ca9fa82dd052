# Unique and foreign keys

- Area: Transactions
- Decision: Keys are locked whether present or not, and one deferred check serves every case
- Measured: 50,000 upserts in 232-319 ms, against PostgreSQL's 433-556

## Problem

Constraints must hold at READ COMMITTED too, where nothing is validated at commit, and must not make the
ledger's hot rows wait.

## Decisions

**Lock the key, present or not.** A writer locks the unique key and reads its newest version. A referencing
row takes a key-share lock on the referenced index key, which conflicts only with its removal. An update
always takes the weaker row lock, and the deletion of a changed key takes the exclusive one. So an ORM that
assigns every column does not block the insertion of children.

**One check serves every case.** A missing parent, a removed parent under NO ACTION, and a deferred
constraint all leave a suspect key: it must have a parent or no children. The check reads the data as it is
then, so a suspect from a discarded attempt or a rolled-back savepoint passes, and nothing has to be undone.
Suspects are settled in one batch for each constraint, so a child table with no index is scanned once for the
statement instead of once for each parent.

**`ON CONFLICT DO NOTHING` does not lock an existing row.** The differential schedules showed that
PostgreSQL waits there for an uncommitted update or deletion. A key-share lock would wait for deletions, but
it lasts until commit, so two sessions that each ran `DO NOTHING` and then `SELECT ... FOR UPDATE` on one key
would deadlock. The statement is ordered before the other transaction instead, and the difference is documented.

**`DO UPDATE` reads a secondary key without a lock.** Other writers lock a row before its index entries, and
the opposite order would deadlock with them. A concurrent change to the entry reruns the statement.

`benchmarks/writes.sql` measured 232-319 ms for 50,000 upserts (PostgreSQL: 433-556), and 300-395 ms
for a deletion that cascades to 50,000 rows (197-223).

**A deferrable unique key is a non-unique index and a later check.** Two rows may share a value for a
while, so the entries end in the row's locator, and the planner, `ON CONFLICT` and foreign keys do not
take the index for unique. The check locks the value's prefix, which is no entry's key, and counts the entries under it.
Of two transactions that insert one value, the second to check waits for the first and then sees both.
A deferrable primary key is refused, because the key is where the row is stored.

**`MERGE` chooses its clause on the snapshot, and locks only what it writes.** PostgreSQL re-evaluates the
join for a row that changed meanwhile. Here the join has recorded its reads, so the ordinary rerun does
that for the whole statement. It also covers a key that was absent and has since been inserted, so two
concurrent upserts by `MERGE` both succeed, where PostgreSQL fails one with 23505.
