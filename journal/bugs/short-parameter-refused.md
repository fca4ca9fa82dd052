# Small requests got 53200 while large transactions filled the budget

Status: fixed

**Found by** an independent tester (a model), with `short_parameter_refused.py`.

**Symptom.** A query with a parameter of 100 KB, and at times a 5,000-row batch, got 53200 with 614 of 512 MiB in use.

**Cause.** A large request that sheds a larger consumer is granted from the reserve until that consumer has ended. Such
requests could take the whole reserve, which also serves small ones.

**Fix.** A small request may exceed the reserve by what shed consumers still hold, up to half of the reserve. Leaving
portals of up to 128 KiB unreserved was rejected: 34,000 sessions could hold 4 GB.

**Cost.** Reservations can reach 65% of the heap for a moment, instead of 60%.

**Test.** `MemoryBudgetTest.smallRequestsAreGrantedWhileShedConsumersFillTheReserve`.
