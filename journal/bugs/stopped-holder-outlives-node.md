# A stopped memory holder outlived its node

Status: fixed

**Found by** a developer (a model), as a cost of [the holder](../killed-node-sockets.md).

**Symptom.** After SIGSTOP to a node and its `memory-holder`, and SIGKILL to the node, the holder kept the node's memory until it got SIGCONT or SIGKILL.

**Cause.** The holder exits when its read of a pipe returns, and a stopped process does not return from a read.

**Fix.** Its first call is `prctl(PR_SET_PDEATHSIG, SIGCONT)`. SIGCONT resumes a process even if it is blocked, and has no other effect, so the holder still waits for the pipe.
SIGKILL would not do: it is sent when the cloning thread exits, which can precede the close of the sockets, and the node's last thread would then free the memory first.

**Cost.** None.

**Test.** `AddressSpaceHolderTest.stoppedHolderExitsAfterItsParentIsKilled` times out without the fix. `closesSocketsOfKilledProcessBeforeItsMemoryIsFreed` and `MemoryHolderIT` had stopped the holder
to keep it alive. They now open its pipe for writing instead, with the same assertions.
