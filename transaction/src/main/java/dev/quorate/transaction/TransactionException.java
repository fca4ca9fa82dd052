package dev.quorate.transaction;

/** An expected failure of a statement or a commit. It records no stack trace. */
public final class TransactionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Each reason with its SQLSTATE. */
  public enum Reason {
    SERIALIZATION_FAILURE("40001"),
    /** The term ended, or the transaction was fenced. It did not and will not commit. */
    TERM_ENDED("40001"),
    DEADLOCK("40P01"),
    /** The term ended after the commit record was appended. Query the outcome by ID. */
    OUTCOME_UNKNOWN("08007"),
    /** No quorum confirmed a read. */
    NO_QUORUM("57P03"),
    LOCK_TIMEOUT("55P03"),
    /** The transaction's locks and writes exceed its memory limit. */
    TOO_LARGE("54000"),
    /** The locks and writes of all transactions together exceed their memory limit. */
    OUT_OF_MEMORY("53200"),
    /** The transaction has held a node's log past its limit. */
    LOG_FULL("53100"),
    /** The coordinator's disk cannot hold the transaction's spilled locks and writes. */
    DISK_FULL("53100"),
    INSUFFICIENT_RESOURCES("53000"),
    IO_ERROR("58030"),
    SEQUENCE_EXHAUSTED("2200H");

    private final String sqlState;

    Reason(String sqlState) {
      this.sqlState = sqlState;
    }

    public String getSqlState() {
      return sqlState;
    }
  }

  private final Reason reason;

  public TransactionException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public static TransactionException createTermEnded() {
    return new TransactionException(
        Reason.TERM_ENDED, "the transaction was aborted because the coordinator changed");
  }

  public Reason getReason() {
    return reason;
  }
}
