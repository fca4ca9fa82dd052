# The queue of an overloaded cluster

- Area: Sessions and clients
- Decision: Slow clients keep their locks deferred, and a wait for rows has a deadline in an overload
- Measured: Before, requests waited for 24 to 30 s in a queue for one row

## Problem

Past its capacity, every node held some request for 80 s or more, although each queue for the start of a transaction has a timeout.
`quorate_activity` showed that they were waiting for row locks.
