# The cluster version

- Area: Operations and security
- Decision: A replicated version decides which formats may be written

## Problem

Five nodes of 0.1.0, one upgraded and made coordinator, then `CREATE TABLE device (address inet)`. The
statement succeeded. The four old nodes could no longer decode the catalog, so every login there failed,
while `/health` answered 200. Each format had a version, but nothing said which version may be *written*.

Two releases were already out, and neither can be changed. Whatever tells them apart from a new node, and
whatever stops them, has to work with the code that they have.

## Where the version lives

| Option | Result |
|---|---|
| In the configuration event | Old nodes reject another format of that event, and it changes the protocol for something that the protocol does not use |
| A reserved key of the transaction layer | DDL would need a second read to check it, and a cached plan would not notice a change |
| A catalog object (chosen) | DDL reads it under the schema lock that it holds anyway, a change invalidates plans, and it is in every backup and snapshot. The server copies it to a volatile field |

The field lags the catalog by up to 20 ms, and nodes apply the change at different times. That is safe in one
direction only: a node may write an old format too long, so every node must read both at all times.

## How the coordinator knows what a member supports

The hello of the released versions cannot be extended: its last field is a host name that takes the rest of the
body, and another format version closes the connection.

| Option | Result |
|---|---|
| Ask over the admin channel | Tells what a node ran when asked, not which open channels lead to an old process. Closing all channels at the raise would start an election |
| Try a new hello, fall back to the old one | Two TLS handshakes for each connection of a mixed cluster, warnings in the old nodes' logs, and a new node that closes for another reason looks old |
| A tag in the process ID (chosen) | Old nodes use 64 random bits and only compare them for equality. A new node fixes the high 32. An old node looks new with probability 2^-32 |

At version 2 the hello has explicit fields and format version 2, so the tag is needed only once.

## Stopping an old node

| Case | What stops it | What it says |
|---|---|---|
| It joins with an empty or old disk | The format version of the hello | 503, "the peer uses format version 2; this release uses 1" |
| It connected between the coordinator's check and the commit | Each node closes its channels to peers that are too old | The same, at its next attempt |
| All nodes are downgraded | The format version of the metadata file | It exits: "metadata has format version 2" |
| It restores a newer backup | The format version of the manifest | The same |

The first design had only the first two rows and a catalog record that old nodes cannot decode. A cluster that is
downgraded as a whole would then form, report healthy and refuse every login: the original fault again. The
row store's own format version was the obvious place for the mark, but it is durable only at the next flush.
The metadata file is synced in place.

## Automatic or by command

The raise is automatic, when every member is connected and new. A command would allow a downgrade after all
nodes are upgraded, but the [index migration](stale-indexes.md) waits for version 2, and a forgotten command would leave
every expression index unused. One follower left on the old release gives the same trial period.

## New clusters

A catalog that was never written cannot mean "newest": an old cluster without DDL looks the same, and that is
exactly the failing example. So a new cluster also starts at version 1 and is raised at once. A starting node holds
back logins and `/health` while a raise is imminent, for at most 10 s after it knows a coordinator, or 1 s if a member is silent.

## Version 1 covers two releases

0.1.0 and the first 0.2.0 builds send the same hello, so the features of the latter are refused at version 1 too,
unless the catalog already has an object that 0.1.0 could not read.

## Cost

Statements read no version. DDL looks up one catalog object, and a login waits on a completed future.
