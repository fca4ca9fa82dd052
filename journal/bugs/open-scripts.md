# Reproduced bugs that no fix has been tried for

Status: open

**Found by** an independent tester (a model), each with the script below. The causes were read from the code.
[Known issues](../../docs/known-issues.md) has the symptoms. Open bugs with an attempt or an analysis have entries of their own.

**Tests.** Each named test is expected to fail. The scripts of the `*IssuesIT` classes are in `cluster-tests/src/test/resources/known-issues`.
Where a script raced a sleep or a busy writer, its test waits for a lock or writes at a fixed point instead.

| Script | Cause | Test |
|---|---|---|
| `raise_lets_unique_index_accept_duplicate.py` | The scan for rows without an entry does not see open transactions | `Version3KnownIssuesTest` |
| `upgrade_breaks_whole_row_views.py` | From version 4, the whole rows of two tables unite to a record without fields | `Version3KnownIssuesTest` |
| `view_migration_uses_shadowed_alias.py` | The migration qualifies a column with an alias that a subquery shadows | `Version3KnownIssuesTest` |
| `upgrade_shadows_enum_named_trigger.py` | A stored cast has no schema, and the built-in type takes precedence | `Version3KnownIssuesTest` |
| `version_3_stores_unreadable_definitions.py` | `DefinitionCompatibility` compares only names and overloads | `Version3KnownIssuesTest` |
| `upgrade_omits_monitoring_roles.py` | Only a new cluster's catalog has the predefined roles | `DataFormatIT.upgradeAddsTheMonitoringRoles` |
| `binary_fetch_blocks_event_loop.py` | `DataRows.convertValue` parses the text on the event loop | None: it depends on timing |
| `wrapper_reports_40001_for_domain_input.py` | The check runs in the type's input, of which the plan has no effect | None yet |
