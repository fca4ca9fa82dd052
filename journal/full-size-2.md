# Where the time goes: the second run at full size

- Area: Sessions and clients
- Decision: Profile the faults of [the first run](full-size.md) on separate machines, and repeat them after the fixes
- Measured: Not yet

## The questions for separate machines

One host cannot answer them: its nodes and 34,000 clients compete for the same cores, and its round trips are a hundredth as long.

1. At 1d907683, who times out in a follower's pause, kill and cut-off, in the coordinator's pause and past the capacity? Why, and in which order?
2. Does a bound on each node's open transactions, or on its handshakes, keep its network queue from overflowing? Which bound?
3. With the first fixes, which faults and overloads still miss their limits, with stock pgjdbc and with the wrapper, and why?
4. Does the final code keep the limits, in three trials of each fault and overload, and is its data right?
