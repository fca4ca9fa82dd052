# A successor decoded a minute of schema changes after its election

Status: fixed

**Found by** an independent tester (a model), with `successor_loads_catalog_after_election.py`.

**Symptom.** After 300 databases of 100 tables were created, a failover took 5.6 to 13.5 s.

**Cause.** A follower without sessions loaded its catalog only once a minute.

**Fix.** `CatalogPreloader` reads the applied catalog every 250 ms on every node.

**Cost.** An idle follower now decodes each schema change, as one with sessions does.

**Test.** `CatalogPreloaderTest`. The script covers the wiring into the node.
