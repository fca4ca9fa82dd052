package dev.quorate.transaction;

/**
 * A read-write transaction on the coordinator, which can take over from a {@link LocalTransaction}.
 */
public interface CoordinatedTransaction extends Transaction {
  /**
   * Within a statement, repeats the reads and locks of {@code accessLog}. If the schema and every
   * value are the recorded ones, executing the statement would have the recorded writes, so it
   * makes them and returns true. Otherwise it writes nothing.
   */
  boolean repeatAccesses(byte[] accessLog);

  /**
   * Declares that no successful reply leaves the server before the commit, which is about to
   * follow. Small writes then wait for the commit record, and locks go to whichever commit is ready
   * to use them.
   */
  void expectCommit();

  /** Lets the memory budget shed the transaction. It must precede the first statement. */
  void setMemoryConsumer(MemoryConsumer consumer);
}
