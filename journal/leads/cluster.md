# Leads on elections, membership and waits on other machines

| Lead | Verdict | Evidence |
|---|---|---|
| Under five voters wait for a learner after a power loss (KC3, KX1) | Open. A fix for three voters lost commits, and was undone | [three-voters](../bugs/three-voters-wait-for-learner.md), [small-cluster](../bugs/small-cluster-waits-for-learner.md) |
| A failover interrupts a promotion before a power loss (KC4) | Fixed | [promotion-interrupted](../bugs/promotion-interrupted-by-failover.md) |
| The crash vector outgrows its records | Fixed earlier | [node-ids](../bugs/node-ids-outgrow-metadata.md) |
| Two empty nodes keep their link after joining different clusters | Fixed earlier | [emptied-node](../bugs/emptied-node-joins-old-cluster.md) |
| `recover` ranks a survivor by a short log | Fixed earlier | [recovery-ranks](../bugs/recovery-ranks-survivor-by-short-log.md) |
| Learners outvote the voters in a verification | Fixed earlier | [learners-outvote](../bugs/learners-outvote-voters-in-verification.md) |
| A request waits 60 s for a silent coordinator | Fixed. A request to a chosen node, as for a checksum, keeps that timeout | [request-waits](../bugs/request-waits-for-replaced-coordinator.md) |
| `member replace` races with a spare | Fixed, but for the moment between its check and the promotion. A repetition still exits with 0 if the old node is gone, and prints the new one's role | [replace-promotes](../bugs/replace-promotes-beside-spare.md) |
| A stuck learner disables the detection of slow links | Fixed for a catch-up from the log | [stuck-follower](../bugs/stuck-follower-hides-slow-links.md) |
| A damaged event under an open transaction blocks rebuilds | Fixed, except under a bulk load | [damaged-log](../bugs/damaged-log-blocks-rebuild.md) |
| The watchdog's size allowance covers a hung disk | Fixed | [large-commit](../bugs/large-commit-hides-hung-disk.md) |
| With only the rows' disk hung, detection takes 2.2 s | Fixed | The same |
| A large write waits for the backlog of a hung row disk | Fixed | [large-write-waits](../bugs/large-write-waits-for-hung-row-disk.md) |
| A follower's hung applier slows every batch | Fixed earlier | [hung-follower](../bugs/hung-follower-slows-batches.md) |
| Writes to scratch stores, and sort files, escape the detection of a hung disk | Fixed for the opening of a scratch store; otherwise open, and not run | Another commit exposes a hang of the whole disk. Counting these waits as blocked reads would make the kernel's throttling of a large sort cause elections |
| A takeover waits for the appliers' backlog (KT4) | Open, no new attempt | Its test still fails as expected. A successor cannot validate writes before it has applied |
| Two takeovers between distant zones pass 3 s (KT6) | Open | Seed 300026974 of `zones` still fails: its successor is paused half of the time, and then loses power. No change was tried |
| Two hung disks in a row on a busy host (KT7) | Open, not run | It needs a load average of about 100 |
| Outages of 3.06 to 3.37 s with spilled transactions on a busy host (KT8) | Open, not run | It needs the fault suite at a load average of 40 |
| Some slow nodes are never found (KT9) | Open, not run | Without a faster past or a declared region, a slow link cannot be told from distance |
| Packet loss before Linux 6.15 (KT11) | Open, not run | Those kernels have no socket option for the retransmission timeout |
| One follower's small disk fills (KC8) | Open by choice | The alternative lets one faulty node abort transactions: [small-follower-disk](../bugs/small-follower-disk-aborts-transactions.md) |
| An event loop reads an evicted file from a hung disk (KC9) | Open, not run | `HungReadIT` shows that the node is replaced and its locks are released; its own sessions wait |
| Takeovers repeat if every node is slow (KC10) | Open, no new attempt | [slow-majority](../bugs/slow-majority-never-completes-takeover.md) |
| Five voters need all five after three reboots (KC12) | No fix is possible | A commit may be only on the absent voter and two that rebooted with old disks |
| A switchover gives up beside long transactions or advisory locks (KC13) | Open by choice | Proceeding would fail them: [kl14](../bugs/kl14-switchover-with-advisory-locks.md) |
| A stall of 1.5 to 2.2 s that blocks a statement causes an election (KE14) | Open by choice | Waiting longer breaks the three seconds with a second fault: [ke1](../bugs/ke1-two-hung-disks.md) |
