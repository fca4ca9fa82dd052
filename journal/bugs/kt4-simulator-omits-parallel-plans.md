# The routing simulator runs no parallel plans

Status: open

**Found by** an independent reviewer (a model), as KT4.

**Symptom.** Three seeds hung, and passed when run again, so parallel plans were turned off. The check of sequence order had also been narrowed.

**Cause.** The workers of a parallel query are real threads, for which virtual time does not wait.

**Fix.** In part: [sequence order is checked for all rows again](kb1-sequence-order-behind-inserted-key.md). Parallel plans remain off.

**Cost.** None.

**Test.** None, since this is a gap in a test.

**Review.** An independent reviewer (a model) compared both simulators with d28f5e9, and found neither weaker.

| Change | Verdict |
|---|---|
| `SequenceChecker` covers every account | Stricter |
| `ClientConnection` joins a message that spans writes, and counts suspended portals and keep-alives | As strict: the protocol allows such writes |
| `Simulation`, `SimulationMain`, `SimulatedProcess` and `Scenario` have modes for growth and reconfiguration | As strict: the 1,000 seeds keep their profiles, phases, limits and checks, and 700 are added |
| `CodecTest` has a further message and record | Stricter |
| Seven mutation patches follow the code | Each breaks the same rule |

At aae98b64, `scripts/mutation-test` detected all 52 mutations.
