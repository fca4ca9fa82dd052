package dev.quorate.sql.runtime;

/** COMMIT and ROLLBACK in a procedure or a DO block. */
public interface TransactionControl {
  /**
   * Ends the transaction and begins another, with the same modes if {@code chains}. {@link
   * ExecutionContext#getTransaction} of the running routines then returns the new one.
   */
  void endTransaction(boolean commits, boolean chains);
}
