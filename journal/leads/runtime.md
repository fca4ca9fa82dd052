# Leads on the heap, cold code and a killed node's sockets

| Lead | Verdict |
|---|---|
| A bulk load in a new cluster's first minute causes elections | The suspected cause is removed: [the heap is touched before the node starts](../heap-pre-touch.md). That load was not repeated on separate machines |
| The heap grows in a failover's backlog, and stalls the successor | The same change, on nodes with a network address. Nodes on loopback still grow on demand |
| A collection pause on one or two cores causes an election | [Open](../bugs/collection-pause-causes-election.md). Two more settings of G1 gave no gain |
| Elections of unknown cause | Not reproduced. One possible cause is gone: a failure of [the exit signal's](../killed-node-sockets.md) thread looked like the coordinator's death. Nothing shows that it ever happened |
| A killed node's resets can be lost | [Open](../bugs/killed-node-reset-lost.md), and no server can prevent it. The memory holder makes it rarer |
| A restarted node is slow under load | [Open](../bugs/restarted-node-is-slow-under-load.md). [Cold logins](../takeover-warm-up.md#cold-logins) are a small part |
| A thread with a private descriptor table must not load a class | Confirmed: the JVM crashes. No thread has one any more |
