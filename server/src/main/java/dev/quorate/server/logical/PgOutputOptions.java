package dev.quorate.server.logical;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options that a consumer gives the plugin {@code pgoutput}. */
public record PgOutputOptions(
    List<String> publicationNames, boolean isBinary, boolean sendsMessages) {
  private static final int MAX_PROTOCOL_VERSION = 3;

  /**
   * Transactions are sent only once they have committed and none is ever prepared, which {@code
   * streaming} and {@code two_phase} allow.
   */
  public static PgOutputOptions parse(List<Option> options) {
    Map<String, Option> optionsByName = new HashMap<>();
    for (Option option : options) {
      switch (option.name()) {
        case "proto_version", "publication_names" -> option.getText();
        case "binary", "messages", "streaming", "two_phase" -> option.getBoolean();
        default -> throw createInvalidError("unrecognized pgoutput option: " + option.name());
      }
      if (optionsByName.put(option.name(), option) != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
    }
    Option version = optionsByName.get("proto_version");
    if (version == null || !version.getText().matches("[1-" + MAX_PROTOCOL_VERSION + "]")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "proto_version must be from 1 to " + MAX_PROTOCOL_VERSION);
    }
    Option publications = optionsByName.get("publication_names");
    List<String> names =
        publications == null ? null : Identifiers.splitIdentifiers(publications.getText(), ',');
    if (names == null || names.isEmpty()) {
      throw createInvalidError("publication_names is missing, or is no list of names");
    }
    return new PgOutputOptions(
        names, isEnabled(optionsByName.get("binary")), isEnabled(optionsByName.get("messages")));
  }

  private static boolean isEnabled(@Nullable Option option) {
    return option != null && option.getBoolean();
  }

  private static SqlException createInvalidError(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
