# Clients within the documented limits used up a node's file descriptors

Status: fixed

**Found by** an independent tester (a model), with `file_limit_halts_node.py`.

**Symptom.** With a limit of 4,096 open files, 3,000 connections and 1,000 spilled cursors halted a node at its next
flush.

**Cause.** Connections and RocksDB had shares of the limit, but temporary files and HTTP connections had constants. The
sum exceeded any limit below about 18,000.

**Fix.** `FileDescriptorBudget` sets aside the descriptors of RocksDB, HTTP and the node itself. SQL sockets and
temporary files share the rest, and get 53300 or 53000 beyond it.

**Cost.** Below a limit of about 5,000, a node accepts fewer connections than three quarters of it. Below 16,384, it
accepts fewer than 256 HTTP connections.

**Test.** `FileDescriptorBudgetTest` and `MemoryPressureTest.connectionsAndTemporaryFilesShareTheFileDescriptors`.
