package dev.quorate.pgwire;

import org.jspecify.annotations.Nullable;

/** A message that a client sends after authentication. */
public sealed interface FrontendMessage {
  /** Whether a {@link Describe} or {@link Close} names a prepared statement or a portal. */
  enum Target {
    STATEMENT,
    PORTAL
  }

  record Query(String sql) implements FrontendMessage {}

  /** A zero in {@code parameterTypeOids} leaves the type to the server. */
  record Parse(String statementName, String sql, int[] parameterTypeOids)
      implements FrontendMessage {}

  record Bind(
      String portalName,
      String statementName,
      Formats parameterFormats,
      byte[] @Nullable [] parameterValues,
      Formats resultFormats)
      implements FrontendMessage {}

  record Describe(Target target, String name) implements FrontendMessage {}

  /** A {@code rowLimit} of zero means no limit. */
  record Execute(String portalName, int rowLimit) implements FrontendMessage {}

  record Close(Target target, String name) implements FrontendMessage {}

  record CopyData(byte[] data) implements FrontendMessage {}

  record CopyFail(String reason) implements FrontendMessage {}

  /**
   * A correctly framed message with an invalid body. The stream is still synchronized, so the
   * session reports {@code error} and continues.
   *
   * @param type the message's type byte
   * @param frame the whole message, if it may be valid in another encoding
   */
  record Malformed(ProtocolException error, int type, byte @Nullable [] frame)
      implements FrontendMessage {
    public boolean isSync() {
      return type == 'S';
    }

    /** Returns whether ReadyForQuery follows the error, with no Sync in between. */
    public boolean endsCycle() {
      return type == 'Q' || type == 'F' || isSync();
    }
  }

  /** The messages that have no body. */
  enum Signal implements FrontendMessage {
    SYNC,
    FLUSH,
    COPY_DONE,
    TERMINATE
  }
}
