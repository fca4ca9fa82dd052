# A simulation demanded a commit from a cluster without a quorum

Status: fixed

**Found by** a developer (a model), with seeds 9400037 and 9400071 of `ImplicitBlockSimulationTest`.

**Symptom.** No block was acknowledged, so the check against an empty history failed.

**Cause.** The test was wrong. Both seeds inject a loss of the quorum before the first block commits, at 4.8 and 6.4 ms, and elect a
successor 2 s later. Meanwhile the nodes answer 57P03 at once, as documented, and the clients have no delay between blocks. All 200
blocks were refused by 0.17 and 1.47 s. None left a row, and each client committed afterwards.

**Fix.** That check is waived only if every block ended during an injected loss of the quorum. In every seed, each client must now also
commit a block after the faults, on its own session if that is open. The faults and the workload under them are unchanged.

**Cost.** None.

**Test.** `ImplicitBlockSimulationTest`, with `-Dsimulation.firstSeed=9400000 -Dsimulation.seedCount=100`.
