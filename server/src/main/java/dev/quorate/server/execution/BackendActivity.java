package dev.quorate.server.execution;

import dev.quorate.sql.system.LockTargets;
import dev.quorate.transaction.locks.LockGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator knows of a session.
 *
 * @param transactionId 0 while it waits for admission
 * @param waitEventType null, like {@code waitEvent}, unless it waits
 * @param blockingProcessIds empty unless it waits for a lock
 */
public record BackendActivity(
    int processId,
    long transactionId,
    @Nullable String waitEventType,
    @Nullable String waitEvent,
    List<Integer> blockingProcessIds) {

  static BackendActivity createLockWait(int processId, long transactionId, LockGroup.Wait wait) {
    String event = LockTargets.Type.of(wait.key()).getLabel();
    return new BackendActivity(processId, transactionId, "Lock", event, wait.blockingProcessIds());
  }

  /** {@code ipcEvent} is null if the session does not wait. */
  static BackendActivity create(int processId, long transactionId, @Nullable String ipcEvent) {
    return new BackendActivity(
        processId, transactionId, ipcEvent == null ? null : "IPC", ipcEvent, List.of());
  }
}
