# A SIGSEGV to the memory holder hung its node

Status: fixed

**Found by** an independent tester (a model), in the [memory holder](../killed-node-sockets.md).

**Symptom.** After `kill -SEGV` to the child, the node stayed alive, answered no login, and ignored SIGTERM. An operator who wants a crash report can cause that, since both processes have the same command line.

**Cause.** The thread that clones the child cannot block SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM needs. So the child ran the JVM's crash handler, in the node's memory.

**Fix.** The child's first calls ignore those four signals. It has its own copy of the handler table, so the node's handlers are unchanged.

**Later.** A child that was stopped when its node died kept the memory. [That is fixed too](stopped-holder-outlives-node.md).

**Cost.** Four system calls at the start.

**Test.** `AddressSpaceHolderTest.ignoresSynchronousSignal` fails for each of the four without the fix.
