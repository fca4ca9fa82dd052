# A bound query got 42501 after SET ROLE, and showed another search path

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Two regressions of [running a query again at Execute](early-start-uses-settings-of-bind.md). It needed the privileges of the
new role, which PostgreSQL does not check. `current_setting('search_path')` gave the path of its Bind, with a trailing space.

**Cause.** The second run was planned for the current role, and the space marked the search path as temporary.

**Fix.** While the portal runs, two internal settings hold the role of its Bind, which plans it, and the session's search path. Only a query
that has passed its privilege checks at Bind gets that role. Keeping the first run's rows was rejected: a view may filter by `current_user`.

**Cost.** One more cached plan for such a query. A coordinator of an earlier release ignores both settings.

**Test.** `BoundPortalTest.queryKeepsThePrivilegesOfItsBind`, `failedQueryLeavesNoPrivilegesOfItsBind` and `queryShowsTheSearchPathOfItsExecute`.
