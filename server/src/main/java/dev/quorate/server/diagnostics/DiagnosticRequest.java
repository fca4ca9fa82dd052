package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a view or a function asks of one node. Its JSON form is part of peer format V2. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(DiagnosticRequest.GetStatistics.class),
  @JsonSubTypes.Type(DiagnosticRequest.ResetStatistics.class),
  @JsonSubTypes.Type(DiagnosticRequest.ListSessions.class),
  @JsonSubTypes.Type(DiagnosticRequest.ListDatabaseSessions.class),
  @JsonSubTypes.Type(DiagnosticRequest.ListBackends.class),
  @JsonSubTypes.Type(DiagnosticRequest.ListProgress.class),
  @JsonSubTypes.Type(DiagnosticRequest.GetCounters.class),
  @JsonSubTypes.Type(DiagnosticRequest.ResetCounters.class),
  @JsonSubTypes.Type(DiagnosticRequest.SignalSession.class)
})
public sealed interface DiagnosticRequest {
  record GetStatistics() implements DiagnosticRequest {}

  record ResetStatistics() implements DiagnosticRequest {}

  record ListSessions() implements DiagnosticRequest {}

  /** Asks for process IDs, from cluster version 4. */
  record ListDatabaseSessions(int databaseOid) implements DiagnosticRequest {}

  record ListBackends() implements DiagnosticRequest {}

  /** Needs cluster version 4. */
  record ListProgress() implements DiagnosticRequest {}

  /** Needs cluster version 4. */
  record GetCounters(int databaseOid) implements DiagnosticRequest {}

  /** Needs cluster version 4. */
  record ResetCounters(int databaseOid) implements DiagnosticRequest {}

  /** Cancels a session's statement, or with {@code terminates} ends the session. */
  record SignalSession(int processId, boolean terminates, Viewer sender)
      implements DiagnosticRequest {}
}
