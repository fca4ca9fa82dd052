# The raise to version 5 left a violated check valid

Status: fixed

**Found by** a developer (a model), when a test of a suspected false report passed without its fix, and an independent tester (a model):
`upgrade_leaves_violated_check_valid.py`.

**Symptom.** A check called a function whose result changes with its argument's collation. Rows violated it after the raise, and it
stayed valid, so a dump would have had it before those rows.

**Cause.** The repair skipped every check that calls a user's function, which can depend on its writer's settings.

**Fix.** A first attempt evaluated the checks that the bodies' text made candidates, and marked those of domains `NOT VALID` without a scan.
The raise now [keeps the earlier rules of the routines that stored expressions can reach](../cluster-version-5.md#the-raise).

**Cost.** Those routines keep the results of version 4 until they are replaced or their mark is reset.

**Test.** `Version5ResultsTest.generatedColumnCheckAndPartitionKeyKeepTheirResults`, `checksOfDomainsKeepTheirResults` and `restoredCheckAcceptsItsRows`.
