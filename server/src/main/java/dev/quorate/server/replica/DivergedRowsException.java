package dev.quorate.server.replica;

/** This node's rows are readable, but a majority of the replicas has other rows. */
public final class DivergedRowsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DivergedRowsException(long lsn) {
    super("the checksum of the rows at LSN " + lsn + " differs from the majority's");
  }
}
