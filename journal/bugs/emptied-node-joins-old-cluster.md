# An emptied node joined the old cluster after a disaster recovery

Status: fixed

**Found by** an independent tester (a model), with `emptied_node_joins_old_cluster.py`.

**Symptom.** With nodes of the old and of the recovered cluster in `--cluster`, an empty node joined the old one, acknowledged writes there, and carried the new terms into it.

**Cause.** A node without a cluster ID accepted every peer, and adopted the ID of the first log that it copied.

**Fix.** `ClusterAdmission` lets such a node talk to one cluster. It decides once each node of `--cluster` has answered or failed, or after 3 s, and refuses all once their hellos have named two clusters.
The first version forgot a hello after 3 s, so that stopping the old nodes sufficed. An independent tester (a model) paused the new cluster's only node instead, and the empty one joined the old cluster (`empty_node_forgets_new_cluster.py`). It now needs a restart.
A node that has joined also repeats the handshake with peers that had no ID, since they may have joined the other.

Preferring the higher term was rejected: hellos have no term, and a restored test copy has a higher one too. If no node of the new cluster answers at all, the empty node cannot know of it, and joins the old one.

**Cost.** A rebuild starts about 0.1 s later, or up to 3 s while a node of `--cluster` is silent (by construction, not measured).

**Test.** `ClusterAdmissionTest`.
