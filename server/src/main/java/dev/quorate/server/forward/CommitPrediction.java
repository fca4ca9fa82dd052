package dev.quorate.server.forward;

import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets the coordinator commit an autocommit statement, or a pipeline that ends with COMMIT, without
 * waiting for the session's node, which would add a round trip to the time that its locks are held.
 * It may do so only if the transaction has the ID, and the statement the reply, that the node
 * expects. The node can then settle the commit and answer its client even if the coordinator dies.
 */
record CommitPrediction(long transactionId, String tag, byte[] output) {
  private static final String INSERT_TAG = "INSERT 0 1";
  private static final String UPDATE_TAG = "UPDATE 1";
  private static final String DELETE_TAG = "DELETE 1";
  private static final byte[] NO_DATA_MESSAGE = {'n', 0, 0, 0, Integer.BYTES};

  /** Predicts that a write without RETURNING changes one row; returns null for other requests. */
  static @Nullable CommitPrediction predict(Request request, long transactionId) {
    if (!(request instanceof Request.Execute execute)) {
      return null;
    }
    SqlStatement statement = execute.source().parsed();
    String tag =
        switch (statement == null ? null : statement.getCommand()) {
          case PLAIN_UPDATE -> UPDATE_TAG;
          case PLAIN_INSERT -> INSERT_TAG;
          case PLAIN_DELETE -> DELETE_TAG;
          case null, default -> null;
        };
    return tag == null ? null : new CommitPrediction(transactionId, tag, predictOutput(execute));
  }

  /** Returns whether {@code reply} is the predicted one, given that {@code request} has one. */
  static boolean isPredictable(Request request, Reply reply) {
    return switch (reply.tag()) {
      case INSERT_TAG, UPDATE_TAG, DELETE_TAG ->
          request instanceof Request.Execute execute
              && Arrays.equals(reply.output(), predictOutput(execute));
      default -> false;
    };
  }

  private static byte[] predictOutput(Request.Execute execute) {
    return execute.hasFlag(Request.Execute.DESCRIBE_NO_DATA) ? NO_DATA_MESSAGE : Reply.NO_OUTPUT;
  }

  static CommitPrediction read(ByteBuf input) {
    return new CommitPrediction(
        input.readLong(), ForwardingCodec.readString(input), ForwardingCodec.readBytes(input));
  }

  void write(ByteBuf frames) {
    ForwardingCodec.writeString(frames.writeLong(transactionId), tag);
    ForwardingCodec.writeBytes(frames, output);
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
