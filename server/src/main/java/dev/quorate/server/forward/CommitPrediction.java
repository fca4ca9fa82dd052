package dev.quorate.server.forward;

import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.DataStatement;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets the coordinator commit an autocommit statement without waiting for the session's node, which
 * would add a round trip to the time that its locks are held. It may do so only if the transaction
 * has the ID, and the statement the reply, that the node expects. The node can then settle the
 * commit and answer its client even if the coordinator dies.
 */
record CommitPrediction(long transactionId, String tag, byte[] output) {
  private static final byte[] NO_DATA_MESSAGE = {'n', 0, 0, 0, Integer.BYTES};

  /** Predicts that a write without RETURNING changes one row; returns null for other requests. */
  static @Nullable CommitPrediction predict(Request request, long transactionId) {
    if (!(request instanceof Request.Execute execute)
        || !execute.hasFlag(Request.Execute.COMMIT_FOLLOWS)) {
      return null;
    }
    SqlStatement statement = execute.source().parsed();
    String tag =
        switch (statement == null ? null : statement.getSyntaxTree()) {
          case DataStatement.Update update when update.returning().isEmpty() -> "UPDATE 1";
          case DataStatement.Insert insert when insert.returning().isEmpty() -> "INSERT 0 1";
          case DataStatement.Delete delete when delete.returning().isEmpty() -> "DELETE 1";
          case null, default -> null;
        };
    byte[] output =
        execute.hasFlag(Request.Execute.DESCRIBE_NO_DATA) ? NO_DATA_MESSAGE : Reply.NO_OUTPUT;
    return tag == null ? null : new CommitPrediction(transactionId, tag, output);
  }

  static CommitPrediction read(ByteBuf input) {
    return new CommitPrediction(
        input.readLong(), MessageCodec.readString(input), MessageCodec.readBytes(input));
  }

  void write(ByteBuf frames) {
    MessageCodec.writeString(frames.writeLong(transactionId), tag);
    MessageCodec.writeBytes(frames, output);
  }

  boolean matches(Reply reply) {
    return reply.value() == transactionId
        && reply.tag().equals(tag)
        && Arrays.equals(reply.output(), output);
  }

  Reply createReply() {
    return new Reply(Reply.Status.COMPLETE, output, tag, transactionId, null, null);
  }
}
