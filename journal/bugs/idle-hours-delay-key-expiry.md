# Hours without a write did not count toward the expiry of idempotency keys

Status: fixed

**Found by** an independent tester (a model): `idle_hours_delay_key_expiry.py`.

**Symptom.** With writes in 8 hours of each day, a key lasted about 21 days.

**Cause.** The hourly mark was taken only when an event was applied.

**Fix.** The protocol thread's periodic refresh drives it. Taking all missed marks at the next write was rejected, since that
write would then expire early. A new coordinator still loses the part of an hour since the last mark, which only delays expiry.

**Cost.** An idle cluster logs one event an hour.

**Test.** `IdleUptimeTest`.
