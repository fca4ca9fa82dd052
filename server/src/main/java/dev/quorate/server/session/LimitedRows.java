package dev.quorate.server.session;

import dev.quorate.server.execution.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps all rows of a statement in its portal, of which an Execute message has asked for some. */
final class LimitedRows implements RowDestination {
  private static final int CHUNK_BYTES = 256 << 10;

  private final ByteBuf chunk = Unpooled.buffer();
  private final BufferedResult result;
  private final Supplier<CompletableFuture<?>> sendFirstRows;

  LimitedRows(BufferedResult result, Supplier<CompletableFuture<?>> sendFirstRows) {
    this.result = result;
    this.sendFirstRows = sendFirstRows;
  }

  @Override
  public ByteBuf getBuffer() {
    return chunk;
  }

  @Override
  public CompletableFuture<?> flushRows() {
    return chunk.readableBytes() >= CHUNK_BYTES ? storeChunk("") : Steps.DONE;
  }

  @Override
  public CompletableFuture<?> complete(String tag) {
    return Steps.runAfter(storeChunk(tag), sendFirstRows);
  }

  private CompletableFuture<?> storeChunk(String tag) {
    byte[] messages = ByteBufUtil.getBytes(chunk);
    chunk.clear();
    return result.accept(new Reply(Reply.Status.COMPLETE, messages, tag, 0, null, null));
  }
}
