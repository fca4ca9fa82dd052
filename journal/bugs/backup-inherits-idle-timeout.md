# A default idle timeout could end a backup

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `ALTER DATABASE quorate SET idle_in_transaction_session_timeout = 1`, one of three backups lost its connection.

**Cause.** That timeout also limits a reply that the client is slow to read, and [the earlier fix](verify-inherits-statement-timeout.md) reset only two others.

**Fix.** The operator's commands connect with it at 0 too.

**Cost.** A stopped command keeps its connection and one reply. The node still ends its backup after 60 s without a read.

**Test.** `ClusterOptionsIT`.
