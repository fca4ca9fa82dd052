package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.NoticeSink;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Encodes the notices of the deferred triggers of one attempt at a commit, for its reply. */
final class CommitNotices implements NoticeSink {
  /** The reply of a commit cannot be streamed. */
  private static final int MAX_BYTES = 1 << 20;

  private final ByteBuf output = Unpooled.buffer(0);
  private boolean isFull;

  @Override
  public void addNotice(Notice notice) {
    if (isFull) {
      return;
    }
    int length = output.writerIndex();
    writeNotice(notice);
    if (output.writerIndex() > MAX_BYTES) {
      isFull = true;
      output.writerIndex(length);
      writeNotice(
          new Notice(
              Notice.Severity.WARNING,
              SqlState.WARNING,
              "the notices of deferred triggers exceed "
                  + MAX_BYTES
                  + " bytes; the rest are omitted"));
    }
  }

  byte[] toBytes() {
    return ByteBufUtil.getBytes(output);
  }

  private void writeNotice(Notice notice) {
    Errors.writeReport(
        output, notice.severity().name(), notice.state(), notice.message(), notice.fields());
  }
}
