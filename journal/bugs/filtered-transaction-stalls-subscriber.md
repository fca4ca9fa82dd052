# A stream sent no keep-alive while it decoded rejected rows

Status: fixed

**Found by** an independent tester (a model), with `filtered_transaction_stalls_subscriber.py`.

**Symptom.** A subscriber timed out, at every attempt, at a transaction whose rows the filter rejected.

**Cause.** Keep-alives and the check for a stop ran only between transactions, or when the output buffer was full.

**Fix.** The encoder reports each change to its sink, whether or not it gives a message. A stream then sends a keep-alive that is due, and the SQL functions notice a cancel.

**Cost.** One clock read for each decoded change.

**Test.** `SlotIT.sendsKeepAlivesWhileItDecodesRejectedRows`.
