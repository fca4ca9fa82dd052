package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.pgwire.Formats;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Writes a cursor's rows in the formats of a FETCH. A worker converts a large row, which can take
 * seconds. Such a row ends its batch, so no other row arrives before it has been written.
 */
final class FetchSink implements BufferedResult.RowSink {
  private final Session session;
  private final BufferedResult result;
  private final List<Column> columns;
  private final Formats stored;
  private final Formats requested;
  private final RowDestination destination;
  private CompletableFuture<?> conversion = Steps.DONE;

  FetchSink(
      Session session,
      BufferedResult result,
      List<Column> columns,
      Formats stored,
      Formats requested,
      RowDestination destination) {
    this.session = session;
    this.result = result;
    this.columns = columns;
    this.stored = stored;
    this.requested = requested;
    this.destination = destination;
  }

  @Override
  public void accept(ByteBuffer row) {
    boolean needsWorker = row.remaining() >= BufferedResult.ROW_BYTES_PER_FLUSH && changesFormats();
    ByteBuffer reformatted = result.reformat(row, requested);
    if (needsWorker) {
      conversion =
          session
              .services
              .runFetchTask(() -> writeRow(Unpooled.buffer(), reformatted), session.eventLoop)
              .thenAccept(converted -> destination.getBuffer().writeBytes(converted));
    } else {
      writeRow(destination.getBuffer(), reformatted);
    }
  }

  @Override
  public CompletableFuture<?> flushRows() {
    return conversion.thenCompose(_ -> destination.flushRows());
  }

  @Override
  public CompletableFuture<?> awaitRows() {
    return conversion;
  }

  private boolean changesFormats() {
    return IntStream.range(0, columns.size())
        .anyMatch(index -> stored.isBinary(index) != requested.isBinary(index));
  }

  private ByteBuf writeRow(ByteBuf output, ByteBuffer row) {
    DataRows.writeConverted(output, row, columns, stored, requested, session.state);
    return output;
  }
}
