# Stopping the coordinator beside a large commit delays other writes for over 3 s

Status: fixed

**Found by** the developers.

**Symptom.** After SIGTERM during the commit of 7 million rows, a short write at 100 a second waited 3,404 ms.

**Cause.** The drain's attempts of 0.5, 1 and 2 s each made every new transaction wait for one that could not end in that time.

**Fix.** `TransactionDrainer` begins an attempt of over 250 ms only once the transactions that outlasted the previous one have ended, and gives up after 4 s without that.
The same run then had a longest write of 266 ms (one run each, three nodes on four cores). Shorter attempts alone would never drain transactions of a second that overlap.

**Cost.** None for a transaction that stays open: it has the same 6 s. With overlapping long ones, a switchover can take up to 12 s longer.

**Test.** `TransactionDrainerTest`.
