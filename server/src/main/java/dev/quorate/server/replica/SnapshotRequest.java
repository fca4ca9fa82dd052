package dev.quorate.server.replica;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The first byte on a snapshot channel. It is the ordinal plus 1. */
enum SnapshotRequest {
  /** A coordinator sends its own rows, as every release can receive them. */
  PUSH,
  /** A coordinator directs a laggard to fetch a snapshot. From cluster version 2 on. */
  REBUILD,
  /** That laggard asks a member for the files of a new checkpoint. */
  FETCH;

  void writeTo(OutputStream output) throws IOException {
    output.write(ordinal() + 1);
    output.flush();
  }

  static SnapshotRequest readFrom(InputStream input) throws IOException {
    int code = input.read();
    if (code < 1 || code > values().length) {
      throw new IOException("expected a snapshot request, got " + code);
    }
    return values()[code - 1];
  }
}
