# An old disk judged a candidate by its own configuration

Status: fixed

**Found by** an independent tester (a model), by reading [the previous fix](laggard-elected-in-obsolete-configuration.md). The simulator reproduced it.

**Symptom.** A cluster grew from three voters to five. Node 3 stopped at three voters and node 2 at four. Node 1 got an image of three voters and node 4 an empty disk. Without node 5 they
elected node 2, and a commit was lost. The new simulation lost commits in 48 of 5,000 seeds.

**Cause.** The voter's rule had four exceptions. It used the voter's own configuration, so it missed the candidate's learners and forgave one witness of four voters. It forgave a witness that had
reported a better log. It was skipped for a candidate that the old log did not know as a voter. And any reported commit LSN replaced it, even one in the old image.

**Fix.** One rule, in `Witnesses`. Only a unanimous election counts unproven ballots. It is safe if it hears an intact node that has the next configuration. From five voters on, a majority of the next
configuration includes three of them, so it does. Below five, every unproven voter asks the candidate for its configuration, and requires a log no better than the candidate's from each other node that
it knows of. If those include the current voters, one of them is intact and has every commit. Two exceptions remain. Three voters may miss a fourth node if they know of no fifth, since four nodes
tolerate one lost disk. An empty disk asks only the nodes of its `--cluster`, since a wrong election also needs an old disk, which asks all.

No rule can help if the old disks have no sign of the current voters: their inputs are those of a small cluster after a power loss. docs/guarantees.md lists that limit.

**Cost.** Below five voters, more elections after a power loss wait for a dead learner or a former member: three voters that know of two other nodes need both, and a partly rebuilt voter needs every
node that it has heard of. `/health` names them, and `quorate recover --trust-disk` ends the wait. No format changes.

**Test.** `GrownClusterTest.oldDiskDoesNotElectLaggardOfALaterConfiguration` and `commitLsnInAnOldImageDoesNotConfirmItsConfiguration`, and
`SimulationTest.twoLostDisksElectNoLaggardOfAnEarlierConfiguration`, which runs seeds of `scripts/simulate FIRST COUNT reconfigure`.
