package dev.quorate.server.diagnostics;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sessions of this node. It is thread-safe. */
public interface SessionDirectory {
  /** Returns the ID of the node whose range contains {@code processId}. */
  int getNodeId(int processId);

  List<SessionActivity> listActivities();

  List<Integer> listProcessIds(int databaseOid);

  @Nullable SessionActivity findActivity(int processId);

  /** Returns once no later statement of the session can be affected. */
  void cancelStatement(int processId);

  void terminateSession(int processId);
}
