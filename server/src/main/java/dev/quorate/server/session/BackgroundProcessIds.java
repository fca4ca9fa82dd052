package dev.quorate.server.session;

import dev.quorate.transaction.Transaction;

/** Process IDs for sessions without a client. Each keeps its temporary storage while reserved. */
public interface BackgroundProcessIds {
  /** Must precede the first {@link #reserveProcessId}. */
  void excludeInheritedIds(Transaction reader);

  int reserveProcessId();

  void releaseProcessId(int processId);
}
