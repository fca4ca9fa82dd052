package dev.quorate.server.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The first byte on a snapshot channel. */
enum SnapshotRequest {

  /** A coordinator directs a laggard to fetch a snapshot. */
  REBUILD,
  /** That laggard asks a member for the files of a new checkpoint. */
  FETCH;

  private static final int FIRST_CODE = 2;

  void writeTo(OutputStream output) throws IOException {
    output.write(FIRST_CODE + ordinal());
    output.flush();
  }

  static SnapshotRequest readFrom(InputStream input) throws IOException {
    int code = input.read();
    if (code < FIRST_CODE || code >= FIRST_CODE + values().length) {
      throw new IOException("expected a snapshot request, got " + code);
    }
    return values()[code - FIRST_CODE];
  }
}
