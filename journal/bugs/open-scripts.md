# Reproduced bugs that no fix has been tried for

Status: open

**Found by** an independent tester (a model), each with the script below. The causes were read from the code.
[Known issues](../../docs/known-issues.md) has the symptoms. Open bugs with an attempt or an analysis have entries of their own.

**Tests.** Each named test is expected to fail. The scripts of the `*IssuesIT` classes are in `cluster-tests/src/test/resources/known-issues`.
Where a script raced a sleep or a busy writer, its test waits for a lock or writes at a fixed point instead.

| Script | Cause | Test |
|---|---|---|
