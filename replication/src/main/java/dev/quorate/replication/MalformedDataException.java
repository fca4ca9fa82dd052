package dev.quorate.replication;

/** Bytes from a disk or a peer are truncated, damaged or in an unknown format version. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
