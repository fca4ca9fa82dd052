# Leads on table copies and clients

| Lead | Verdict |
|---|---|
| A rewrite on the publisher gives an empty copy | [Fixed](../bugs/subscription-copies-rewritten-table-as-empty.md) |
| A `TRUNCATE` on the publisher gives a wrong copy | Refuted. Run: the stream repeats it, and the tables were equal |
| A restored cluster briefly shows its subscription as enabled, and could consume the original's slot | The consumption is refuted; read. A worker compares the stored cluster ID before it connects, and a restore or recovery gives a new ID. That worker is also what disables the subscription, so `subenabled` is true until it has run |
| The JDBC wrapper returns 08006 after a second cut | [Fixed](../bugs/jdbc-reconnection-reports-raw-error.md) |
| A subscribed row that moves to another partition fires `BEFORE UPDATE` | [Fixed](../bugs/subscription-move-fires-update-trigger.md) |
| An idempotency key's status precedes its rows | [Fixed](../bugs/idempotency-status-precedes-rows.md) |
| A procedure cannot commit in a pipeline | Same as PostgreSQL 18, which gives 2D000 too. PostgreSQL 15 runs it |
