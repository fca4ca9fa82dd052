# A bound portal followed a later search path, and an unnamed statement inferred its types again

Status: fixed

**Found by** an independent tester (a model): `bound_portal_resolves_names_late.py`.

**Symptom.** An INSERT that was bound before SET search_path wrote the other schema's table. A binary 1 was stored as 1e-45 after
its column became real.

**Cause.** A portal is planned at Execute, and an unnamed statement is analyzed by each execution.

**Fix.** A portal runs with the search path of its Bind, which is restored afterwards; so `current_schema()` in it also gives the
earlier one. Bind analyzes an unnamed statement first if a binary value has no declared type.

**Cost.** One more round trip for such a Bind; not measured.

**Test.** `BoundPortalTest.writeKeepsItsSearchPath` and
`PreparedStatementChangeTest.unnamedStatementKeepsTheTypeOfABinaryParameter`.
