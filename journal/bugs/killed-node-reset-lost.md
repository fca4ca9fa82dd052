# A killed node's reset can be lost

Status: open

**Found by** the developers (models), [on separate machines](../login-storm.md#five-voters): about 50 clients of a killed node noticed nothing until their `socketTimeout`.

**Symptom.** A client without a read timeout or TCP keepalives waits forever.

**Cause.** The kernel closes a socket with FIN, which it retransmits, unless the socket has unread input. Then it sends one RST and forgets the connection. If that is lost, and the request was
already acknowledged, the client has nothing to retransmit. Requests that arrive between the kill and the close are such input.

**Fix.** None is possible in a process that is dead, and a machine that loses power sends nothing at all. The client needs [a timeout](../../docs/clients.md), which the wrapper has by default.
[The memory holder](../killed-node-sockets.md) shortens the interval, and now runs on every node. In a test, 4,000 clients dropped a tenth of their incoming packets, and each sent one request in the second after the kill of a node of 4.4 GB.
After 10 s, 7, 13 and 163 still waited with the holder, and 220, 386 and 399 without. The host was overloaded, which stretches the closes.

**Cost.** None.

**Test.** None: the kernel's behavior is the same for any server.
