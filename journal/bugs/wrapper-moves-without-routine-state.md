# A connection of the JDBC wrapper moved without the state that a routine had created

Status: fixed

**Found by** an independent tester (a model), with `wrapper_moves_without_routine_state.py`.

**Symptom.** After a function had set `search_path`, the connection moved to another node and wrote to the default schema's table.

**Cause.** The wrapper found session state only in the client's text.

**Fix.** `WrapperReporter` sends a ParameterStatus when the session's lasting settings, temporary objects, channels or advisory locks change. The wrapper closes instead of moving after any
change that none of its setters or rollbacks made. A flag for "differs from the login" would not do, since `setSchema` also changes `search_path`; so the node sends a version.

**Cost.** A few comparisons before each ReadyForQuery of a wrapper session. A node of an earlier release reports nothing, and the text still decides there.

**Test.** `JdbcWrapperIT.connectionMovesOnlyIfItsFunctionLeftNoState` and `connectionMovesAfterAnErrorHasUndoneItsSetter`.
