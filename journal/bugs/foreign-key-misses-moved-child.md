# A parent was deleted while a child with a new primary key referenced it

Status: fixed

**Found by** an independent tester (a model), with `foreign_key_misses_moved_child.py`.

**Symptom**: A committed orphan, at either isolation level.

**Cause**: The scan for children saw the child's old key. After the lock wait that key was absent, which was taken for a
deletion.

**Fix**: `ChildFinder` scans again, at the newest commit, whenever a child is gone once it is locked. Making the mover
lock the parent was rejected: it would wait and deadlock where PostgreSQL does not.

**Cost**: One more scan after a race with a child's writer; not measured.

**Test**: `ChildFinderTest.childThatMovesDuringTheLockWaitIsFound`.
