package dev.quorate.server.session;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Receives the output of a statement that runs on the session's node, such as SHOW or FETCH. */
interface RowDestination {
  /** Returns the buffer to append whole messages to. */
  ByteBuf getBuffer();

  /** Takes the messages so far out of the buffer, if they would otherwise accumulate there. */
  default CompletableFuture<?> flushRows() {
    return Steps.DONE;
  }

  /** Ends the statement with the command tag {@code tag}, and returns the rest of its step. */
  CompletableFuture<?> complete(String tag);
}
