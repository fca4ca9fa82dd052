# ALTER TABLE ... RENAME TO took no table lock, so a rename-and-copy migration lost commits

Status: fixed

**Found by** an independent tester (a model), with `rename_takes_no_table_lock.py`.

**Symptom**: A transaction renamed a table, created its replacement and copied the rows. Rows that other sessions
committed meanwhile went to the old table, and were dropped with it.

**Cause**: Only the actions that reached `TableAlteration.apply` locked the table. `ObjectAlteration` handled the others
itself.

**Fix**: `ObjectAlteration.alter` locks the object before it dispatches any action, and the default mode is ACCESS
EXCLUSIVE, so a new action cannot omit the lock. A comparison of the other forms with PostgreSQL found more: the actions
that are accepted with no effect, the rename, move and new owner of a sequence, `REASSIGN OWNED`, and the referenced
table of a foreign key that is dropped. That table gets EXCLUSIVE, not ACCESS EXCLUSIVE, which would fail the writers
that had only read it. A view still has no lock, since nothing writes through one and queries take none.

**Cost**: These statements now wait for writers and block them, as in PostgreSQL. Not measured.

**Test**: `DdlLockTest`.
