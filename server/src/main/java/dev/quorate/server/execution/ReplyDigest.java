package dev.quorate.server.execution;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Identifies what a client saw of a reply.
 *
 * @param output the reply's output if that is short, and otherwise its SHA-256
 */
public record ReplyDigest(String tag, byte[] output) {
  private static final int MAX_UNHASHED_BYTES = 128;

  static ReplyDigest of(Reply reply) {
    return new ReplyDigest(reply.tag(), digest(reply.output()));
  }

  public boolean matches(Reply reply) {
    return tag.equals(reply.tag()) && Arrays.equals(output, digest(reply.output()));
  }

  private static byte[] digest(byte[] output) {
    if (output.length <= MAX_UNHASHED_BYTES) {
      return output;
    }
    try {
      return MessageDigest.getInstance("SHA-256").digest(output);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
