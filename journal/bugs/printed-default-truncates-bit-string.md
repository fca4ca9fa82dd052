# A dump truncated the default of a `bit` parameter

Status: fixed

**Found by** an independent tester (a model), with `printed_default_truncates_bit_string.sql`.

**Symptom.** '0110' was printed with a cast to `bit(1)`.

**Cause.** The SQL name `bit` implies a length of 1.

**Fix.** `RoutinePrinter` prints `"bit"`, as it prints `bpchar`.

**Cost.** None.

**Test.** `DomainValueTest.printedDefaultKeepsAllBits`.
