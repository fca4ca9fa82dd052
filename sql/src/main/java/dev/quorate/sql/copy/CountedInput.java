package dev.quorate.sql.copy;

import dev.quorate.sql.runtime.ProgressRegistry;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reports the bytes that COPY FROM has read. */
final class CountedInput extends FilterInputStream {
  private final ProgressRegistry.Task progress;

  CountedInput(InputStream input, ProgressRegistry.Task progress) {
    super(input);
    this.progress = progress;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    progress.addBytes(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = in.read(target, offset, length);
    progress.addBytes(Math.max(0, count));
    return count;
  }
}
