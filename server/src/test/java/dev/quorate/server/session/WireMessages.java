package dev.quorate.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.StringJoiner;

/** Encodes frontend messages, and renders backend messages as text. */
public final class WireMessages {
  private WireMessages() {}

  public static String render(char type, byte[] body) {
    String text = new String(body, UTF_8);
    return switch (type) {
      case 'C', 'Z' -> type + "(" + text.replace("\0", "") + ")";
      case 'S' -> "S(" + text.substring(0, text.length() - 1).replace('\0', '=') + ")";
      case 'E', 'N' ->
          Arrays.stream(text.split("\0"))
                  .filter(field -> field.startsWith("C") || field.startsWith("P"))
                  .map(field ->
                      field.startsWith("C") ? field.substring(1) : "@" + field.substring(1))
                  .reduce(type + "(", String::concat)
              + ")";
      case 'A' ->
          "A("
              + new String(body, Integer.BYTES, body.length - Integer.BYTES - 1, UTF_8)
                  .replace('\0', ',')
              + ")";
      case 'D' -> "D(" + renderValues(ByteBuffer.wrap(body)) + ")";
      default -> String.valueOf(type);
    };
  }

  private static String renderValues(ByteBuffer row) {
    StringJoiner values = new StringJoiner(",");
    for (int count = row.getShort(); count > 0; count--) {
      int length = row.getInt();
      byte[] value = new byte[Math.max(0, length)];
      row.get(value);
      values.add(length < 0 ? "NULL" : new String(value, UTF_8));
    }
    return values.toString();
  }

  /** Writes the length and the fields: String, Integer, Short, Character or raw bytes. */
  public static void writeBody(ByteArrayOutputStream destination, Object... fields) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(body)) {
      for (Object field : fields) {
        switch (field) {
          case String text -> output.write((text + "\0").getBytes(UTF_8));
          case Integer number -> output.writeInt(number);
          case Short number -> output.writeShort(number);
          case Character code -> output.write(code);
          default -> output.write((byte[]) field);
        }
      }
      new DataOutputStream(destination).writeInt(Integer.BYTES + body.size());
      body.writeTo(destination);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
