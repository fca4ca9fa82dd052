package dev.quorate.pgwire;

import io.netty.buffer.ByteBuf;

/** The format codes of a Bind message: none (all text), one (for every column), or one each. */
public final class Formats {
  public static final Formats TEXT = new Formats(new boolean[] {false});
  public static final Formats BINARY = new Formats(new boolean[] {true});

  private final boolean[] binary;

  private Formats(boolean[] binary) {
    this.binary = binary;
  }

  /** Returns one code for each element of {@code isBinary}. */
  public static Formats of(boolean[] isBinary) {
    return new Formats(isBinary.clone());
  }

  /** Reads a 16-bit count followed by that many 16-bit codes. */
  public static Formats read(ByteBuf input) {
    int count = input.readUnsignedShort();
    if (count == 0) {
      return TEXT;
    }
    if (count == 1) {
      return readIsBinary(input) ? BINARY : TEXT;
    }
    boolean[] binary = new boolean[count];
    for (int index = 0; index < count; index++) {
      binary[index] = readIsBinary(input);
    }
    return new Formats(binary);
  }

  /** Writes the form that {@link #read} reads. */
  public void write(ByteBuf output) {
    output.writeShort(binary.length);
    for (boolean isBinary : binary) {
      output.writeShort(isBinary ? 1 : 0);
    }
  }

  public boolean isBinary(int index) {
    return binary[binary.length == 1 ? 0 : index];
  }

  /** Returns whether the codes cover exactly {@code columnCount} columns. */
  public boolean covers(int columnCount) {
    return binary.length == 1 || binary.length == columnCount;
  }

  public int getCodeCount() {
    return binary.length;
  }

  private static boolean readIsBinary(ByteBuf input) {
    int code = input.readShort();
    if (code != 0 && code != 1) {
      throw new ProtocolException("22023", "unsupported format code: " + code);
    }
    return code == 1;
  }
}
