package dev.quorate.server.execution;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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

  /** A column of a RowDescription has these bytes between its name and its type modifier. */
  private static final int TYPE_MODIFIER_OFFSET = 2 * (Integer.BYTES + Short.BYTES);

  /** Gives the digest of a streamed reply, which equals that of its whole output. */
  public static final class Builder {
    private final MessageDigest hash = createHash();
    private boolean isEmpty = true;

    /** Adds whole messages. Together, the chunks must exceed {@link #MAX_UNHASHED_BYTES}. */
    public void addChunk(byte[] output) {
      hash.update(isEmpty ? clearTypeModifiers(output) : output);
      isEmpty = false;
    }

    public ReplyDigest build(Reply finalReply) {
      addChunk(finalReply.output());
      return new ReplyDigest(finalReply.tag(), hash.digest());
    }
  }

  /** Omits type modifiers, so that the digest still matches after a column's limit is raised. */
  public static ReplyDigest of(Reply reply) {
    return new ReplyDigest(reply.tag(), digest(clearTypeModifiers(reply.output())));
  }

  public boolean matches(Reply reply) {
    return matches(of(reply));
  }

  boolean matches(ReplyDigest other) {
    return tag.equals(other.tag) && Arrays.equals(output, other.output);
  }

  /** Returns {@code output} without the type modifiers of the RowDescription that may start it. */
  private static byte[] clearTypeModifiers(byte[] output) {
    if (output.length == 0 || output[0] != 'T') {
      return output;
    }
    byte[] cleared = output.clone();
    ByteBuf message = Unpooled.wrappedBuffer(cleared).skipBytes(1 + Integer.BYTES);
    for (int count = message.readUnsignedShort(); count > 0; count--) {
      message.skipBytes(message.bytesBefore((byte) 0) + 1 + TYPE_MODIFIER_OFFSET);
      message.setInt(message.readerIndex(), -1).skipBytes(Integer.BYTES + Short.BYTES);
    }
    return cleared;
  }

  private static byte[] digest(byte[] output) {
    return output.length <= MAX_UNHASHED_BYTES ? output : createHash().digest(output);
  }

  private static MessageDigest createHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
