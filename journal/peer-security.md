# Authenticating and encrypting peer traffic

- Area: Operations and security
- Decision: Mutual TLS with a P-256 key derived from the cluster secret
- Measured: 128 handshakes from 844-1,201 ms to 217-322

## Problem

An operator sets one shared secret, and peer traffic must then be authenticated and encrypted, with
no certificate authority and no files to distribute.

## Options

1. **A cipher of our own over a challenge and response.** Short, but it is home-made cryptography
   with no forward secrecy. Not built.
2. **TLS with a pre-shared key.** Neither the JDK nor Netty's OpenSSL binding offers external
   pre-shared keys in TLS 1.3. Not built.
3. **Mutual TLS with an Ed25519 key derived from the secret.** Built first, because an Ed25519
   private key is any 32 bytes. It failed at once with Netty's OpenSSL provider, so it used the JDK's
   TLS engine.
4. **Mutual TLS with a P-256 key derived from the secret, pinned by its public key.** It needs one
   curve multiplication at startup, and works with BoringSSL. Chosen.

## Why option 3 was replaced

The guess was that handshakes are rare, so that their cost does not matter. It was wrong. Each SQL
event loop has its own forwarding channel, so after a change of coordinator up to 4 × 32 handshakes
reach one node together. With a cluster secret, on an overloaded machine, handshakes timed out after
each of three switchovers, and a client waited 6 s.

128 concurrent handshakes with one accepting thread, after 16 to warm up, in a new JVM each time, at
a load average of about 30 on 32 cores. Three runs, alternating:

| Option | Wall time, ms | CPU of the accepting thread, ms |
|---|---|---|
| 3: Ed25519, JDK | 1,108, 844, 1,201 | 1,054, 686, 1,157 |
| 4: P-256, BoringSSL | 322, 217, 304 | 236, 149, 228 |

The rest is spread over one accepting thread for every four cores.

## Limits

Any client that connects sees the public key, and can test guesses of the secret offline. So the
derivation is 200,000 rounds of PBKDF2, a secret has at least 16 characters, and the manual
generates a random one. All nodes share the key, so a node can claim any node ID; the protocol does
not tolerate malicious members anyway.

## Rotation and reloading

A node knew one secret, so changing it stopped the cluster. Now it presents one key and accepts several.

| Option | Result |
|---|---|
| A second variable, and three rolling restarts | Each restart closes that node's sessions, so transactions fail |
| Every line of the file is a secret | The file's later lines were ignored until now, so an existing comment would become a guessable secret |
| Lines that start with `accept `, in a file that is polled (chosen) | No restart, no new variable, and older releases ignore the lines |

The same poller reloads the client certificate. It compares contents twice a second: a signal needs an unsupported JDK
API, and a directory watch misses a replaced link target. systemd credentials are immutable while a service runs, so the unit
copies the secret with `ExecStartPre` and `ExecReload`; that was not run under systemd. Open peer connections are kept, because closing
them would cause an election; after a leak, a rolling restart closes them. The salts of unknown users follow the secret, or
nodes would disagree on them after the next restart.
