package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** An encoding of a client's text, by PostgreSQL's name. Stored text is always UTF-8. */
public enum Encoding {
  UTF8("UTF-8", "UNICODE", "SQLASCII"),
  LATIN1("ISO-8859-1", "ISO88591"),
  LATIN2("ISO-8859-2", "ISO88592"),
  LATIN3("ISO-8859-3", "ISO88593"),
  LATIN4("ISO-8859-4", "ISO88594"),
  LATIN5("ISO-8859-9", "ISO88599"),
  LATIN7("ISO-8859-13", "ISO885913"),
  LATIN9("ISO-8859-15", "ISO885915"),
  LATIN10("ISO-8859-16", "ISO885916"),
  ISO_8859_5("ISO-8859-5"),
  ISO_8859_6("ISO-8859-6"),
  ISO_8859_7("ISO-8859-7"),
  ISO_8859_8("ISO-8859-8"),
  KOI8R("KOI8-R", "KOI8"),
  KOI8U("KOI8-U"),
  WIN866("IBM866", "ALT"),
  WIN874("x-windows-874"),
  WIN1250("windows-1250"),
  WIN1251("windows-1251", "WIN"),
  WIN1252("windows-1252"),
  WIN1253("windows-1253"),
  WIN1254("windows-1254"),
  WIN1255("windows-1255"),
  WIN1256("windows-1256"),
  WIN1257("windows-1257"),
  WIN1258("windows-1258"),
  SJIS("windows-31j", "SHIFTJIS", "MSKANJI", "WIN932"),
  GBK("x-mswin-936", "WIN936"),
  GB18030("GB18030"),
  BIG5("x-windows-950", "WIN950"),
  UHC("x-windows-949", "WIN949"),
  EUC_JP("x-eucJP-Open"),
  EUC_CN("GB2312"),
  EUC_KR("EUC-KR");

  private final String charsetName;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  private final List<String> aliases;

  Encoding(String charsetName, String... aliases) {
    this.charsetName = charsetName;
    this.aliases = List.of(aliases);
  }

  /** Returns the encoding {@code name}, or throws 0A000. SQL_ASCII asks for no conversion. */
  public static Encoding parse(String name) {
    String key = normalizeName(name);
    for (Encoding encoding : values()) {
      if (key.equals(encoding.name().replace("_", "")) || encoding.aliases.contains(key)) {
        return encoding;
      }
    }
    throw SqlException.unsupported("the encoding \"" + name + "\"");
  }

  /** Returns {@code name} in upper case and without punctuation. */
  public static String normalizeName(String name) {
    return name.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "").replace("WINDOWS", "WIN");
  }

  public Charset getCharset() {
    return this == UTF8 ? StandardCharsets.UTF_8 : Charset.forName(charsetName);
  }

  /** Throws 22P05 if a character of {@code text} has no equivalent. */
  public byte[] encode(String text) {
    if (this == UTF8) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    CharsetEncoder encoder = getCharset().newEncoder();
    CharBuffer input = CharBuffer.wrap(text);
    ByteBuffer output = ByteBuffer.allocate(text.length() * (int) encoder.maxBytesPerChar());
    if (encoder.encode(input, output, true).isError()) {
      throw createUntranslatableError(
          UTF8.encode(Character.toString(text.codePointAt(input.position()))), UTF8, this);
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Consumes {@code input}. Throws 22021 or 22P05 if it is not text in this encoding. */
  public String decode(ByteBuffer input) {
    if (this == UTF8) {
      return Texts.decodeUtf8(input);
    }
    CharBuffer output = CharBuffer.allocate(input.remaining());
    CharsetDecoder decoder = getCharset().newDecoder();
    CoderResult result = decoder.decode(input, output, true);
    if (result.isError()) {
      throw createDecodingError(input, result);
    }
    String text = output.flip().toString();
    if (text.indexOf(0) >= 0) {
      throw createInvalidSequenceError(new byte[1]);
    }
    return text;
  }

  /** Returns the error for the {@code result} of a decoder that has stopped in {@code input}. */
  public SqlException createDecodingError(ByteBuffer input, CoderResult result) {
    byte[] bytes = new byte[result.length()];
    input.get(input.position(), bytes);
    return result.isUnmappable()
        ? createUntranslatableError(bytes, this, UTF8)
        : createInvalidSequenceError(bytes);
  }

  private SqlException createInvalidSequenceError(byte[] bytes) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"%s\": %s".formatted(this, formatBytes(bytes)));
  }

  private static SqlException createUntranslatableError(
      byte[] bytes, Encoding source, Encoding target) {
    return new SqlException(
        SqlState.UNTRANSLATABLE_CHARACTER,
        "character with byte sequence %s in encoding \"%s\" has no equivalent in encoding \"%s\""
            .formatted(formatBytes(bytes), source, target));
  }

  private static String formatBytes(byte[] bytes) {
    return HexFormat.ofDelimiter(" ").withPrefix("0x").formatHex(bytes);
  }
}
