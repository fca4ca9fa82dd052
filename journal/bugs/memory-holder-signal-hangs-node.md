# A SIGSEGV to the memory holder hung its node

Status: fixed

**Found by** an independent tester (a model), in the [memory holder](../killed-node-sockets.md).

**Symptom.** After `kill -SEGV` to the child, the node stayed alive, answered no login, and ignored SIGTERM. An operator who wants a crash report can cause that, since both processes have the same command line.

**Cause.** The thread that clones the child cannot block SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM needs. So the child ran the JVM's crash handler, in the node's memory.

**Fix.** The child's first calls ignore those four signals. It has its own copy of the handler table, so the node's handlers are unchanged.

**Still open.** A child that is stopped when its node dies keeps the memory until it is continued or killed. A parent-death signal of SIGCONT should wake it, but was not tried: the test that sockets close before the memory is freed stops the child for just that effect.

**Cost.** Four system calls at the start.

**Test.** `AddressSpaceHolderTest.ignoresSynchronousSignal` fails for each of the four without the fix.
