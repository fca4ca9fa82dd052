package dev.quorate.sql.copy;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TypeContext;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validated options of one COPY statement. Column sets are indexed as its columns are. */
final class CopyOptions {
  enum Format {
    TEXT,
    CSV,
    BINARY
  }

  enum Header {
    NONE,
    PRESENT,
    MATCH
  }

  static final byte[] BINARY_SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final Set<String> COMMON_NAMES = Set.of("format", "freeze", "encoding");
  private static final Set<String> TEXT_NAMES = Set.of("delimiter", "null", "header");
  private static final Set<String> CSV_NAMES =
      Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");

  final Format format;
  final Header header;
  final byte delimiter;
  final byte quote;
  final byte escape;
  final String nullText;
  final BitSet forcedQuotes;
  final BitSet forcedNotNulls;
  final BitSet forcedNulls;

  private final Map<String, Option> optionsByName = new HashMap<>();
  private final @Nullable Encoding encoding;

  CopyOptions(List<Option> options, List<String> columnNames, boolean isInput) {
    for (Option option : options) {
      if (optionsByName.put(option.name(), option) != null) {
        throw option
            .position()
            .attachTo(new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options"));
      }
    }
    format = parseFormat(getText("format", "text"));
    options.forEach(option -> checkApplicable(option, isInput));
    header = parseHeader(isInput);
    delimiter = getCharacter("delimiter", format == Format.CSV ? ',' : '\t');
    quote = getCharacter("quote", '"');
    escape = getCharacter("escape", (char) quote);
    nullText = getText("null", format == Format.CSV ? "" : "\\N");
    encoding =
        optionsByName.containsKey("encoding") ? Encoding.parse(getText("encoding", "")) : null;
    forcedQuotes = getColumns("force_quote", columnNames);
    forcedNotNulls = getColumns("force_not_null", columnNames);
    forcedNulls = getColumns("force_null", columnNames);
    checkCharacters();
  }

  /** Returns the encoding of the text or CSV data. */
  Encoding getEncoding(TypeContext context) {
    return encoding == null ? context.getClientEncoding() : encoding;
  }

  private void checkApplicable(Option option, boolean isInput) {
    String name = option.name();
    if (CSV_NAMES.contains(name)) {
      if (format != Format.CSV) {
        throw createUnavailableError(
            "COPY " + name.replace('_', ' ') + " available only in CSV mode");
      }
      if (name.startsWith("force") && name.equals("force_quote") == isInput) {
        throw createUnavailableError(
            "COPY "
                + name.replace('_', ' ')
                + " only available using COPY "
                + (isInput ? "TO" : "FROM"));
      }
    } else if (TEXT_NAMES.contains(name)) {
      if (format == Format.BINARY) {
        throw new SqlException(
            name.equals("header") ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.SYNTAX_ERROR,
            "cannot specify " + name.toUpperCase(Locale.ROOT) + " in BINARY mode");
      }
    } else if (!COMMON_NAMES.contains(name)) {
      throw option
          .position()
          .attachTo(
              new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized"));
    }
  }

  private void checkCharacters() {
    if (delimiter == '\r'
        || delimiter == '\n'
        || nullText.contains("\r")
        || nullText.contains("\n")) {
      throw createInvalidError(
          "COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (format == Format.TEXT
        && "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) >= 0) {
      throw createInvalidError("COPY delimiter cannot be \"" + (char) delimiter + "\"");
    }
    if (format == Format.CSV && delimiter == quote) {
      throw createInvalidError("COPY delimiter and quote must be different");
    }
    if (nullText.indexOf(delimiter) >= 0
        || (format == Format.CSV && nullText.indexOf(quote) >= 0)) {
      throw createUnavailableError(
          "COPY delimiter and CSV quote character must not appear in the NULL specification");
    }
  }

  private Header parseHeader(boolean isInput) {
    Option option = optionsByName.get("header");
    if (option == null) {
      return Header.NONE;
    }
    if (!"match".equalsIgnoreCase(option.value())) {
      return option.getBoolean() ? Header.PRESENT : Header.NONE;
    }
    if (!isInput) {
      throw createUnavailableError("cannot use \"match\" with HEADER in COPY TO");
    }
    return Header.MATCH;
  }

  private static Format parseFormat(String name) {
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      default -> throw createInvalidError("COPY format \"" + name + "\" not recognized");
    };
  }

  private String getText(String name, String defaultValue) {
    Option option = optionsByName.get(name);
    return option == null ? defaultValue : option.getText();
  }

  private byte getCharacter(String name, char defaultValue) {
    byte[] bytes = getText(name, String.valueOf(defaultValue)).getBytes(StandardCharsets.UTF_8);
    if (bytes.length != 1) {
      throw createUnavailableError("COPY " + name + " must be a single one-byte character");
    }
    return bytes[0];
  }

  private BitSet getColumns(String name, List<String> columnNames) {
    BitSet columns = new BitSet();
    Option option = optionsByName.get(name);
    if (option == null) {
      return columns;
    }
    if ("*".equals(option.value())) {
      columns.set(0, columnNames.size());
    } else if (option.names().isEmpty()) {
      throw createInvalidError(
          "argument to option \"" + name + "\" must be a list of column names");
    }
    for (String columnName : option.names()) {
      if (!columnNames.contains(columnName)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            name.toUpperCase(Locale.ROOT)
                + " column \""
                + columnName
                + "\" not referenced by COPY");
      }
      columns.set(columnNames.indexOf(columnName));
    }
    return columns;
  }

  private static SqlException createUnavailableError(String message) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
  }

  private static SqlException createInvalidError(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
