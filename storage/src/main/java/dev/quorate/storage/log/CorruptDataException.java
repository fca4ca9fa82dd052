package dev.quorate.storage.log;

import java.io.IOException;

/** Stored bytes fail their checksum or cannot be read, although they were synced. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }
}
