package dev.quorate.server.session;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.LsnFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses {@link ReplicationCommand}s. */
final class ReplicationParser {
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?i)\\s*(IDENTIFY_SYSTEM|(?:CREATE|DROP|READ|ALTER)_REPLICATION_SLOT|START_REPLICATION"
              + "|BASE_BACKUP|TIMELINE_HISTORY)\\b");

  /** A quoted name, a string, a word or a position, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile("\"(?:[^\"]++|\"\")++\"|'(?:[^']++|'')*+'|[\\w$/\\P{ASCII}]++|\\S");

  private final Deque<String> tokens = new ArrayDeque<>();

  private ReplicationParser(String text) {
    TOKEN.matcher(text).results().forEach(token -> tokens.add(token.group()));
  }

  /** Returns null if {@code text} is SQL. */
  static @Nullable ReplicationCommand parse(String text) {
    if (!COMMAND.matcher(text).lookingAt()) {
      return null;
    }
    ReplicationParser parser = new ReplicationParser(text);
    ReplicationCommand command = parser.parseCommand();
    parser.accept(";");
    parser.require(parser.tokens.isEmpty());
    return command;
  }

  private ReplicationCommand parseCommand() {
    String keyword = tokens.remove().toUpperCase(Locale.ROOT);
    return switch (keyword) {
      case "IDENTIFY_SYSTEM" -> new ReplicationCommand.IdentifySystem();
      case "CREATE_REPLICATION_SLOT" -> parseCreate();
      case "DROP_REPLICATION_SLOT" -> new ReplicationCommand.DropSlot(parseName(), accept("wait"));
      case "START_REPLICATION" -> {
        String name = accept("slot") ? parseName() : "";
        expectLogical();
        yield new ReplicationCommand.StartReplication(
            name, LsnFormat.parseLsn(parseName()), parseOptions());
      }
      default -> throw SqlException.unsupported(keyword);
    };
  }

  /** No transaction is ever prepared, so TWO_PHASE changes nothing. */
  private ReplicationCommand parseCreate() {
    String name = parseName();
    boolean isTemporary = accept("temporary");
    expectLogical();
    String plugin = parseName();
    ReplicationCommand.SnapshotAction action = ReplicationCommand.SnapshotAction.EXPORT;
    List<String> words = new ArrayList<>();
    for (Option option : parseOptions()) {
      words.add(option.name().equals("snapshot") ? "snapshot " + option.getText() : option.name());
    }
    while (!tokens.isEmpty() && !tokens.element().equals(";")) {
      words.add(parseName());
    }
    for (String word : words) {
      action =
          switch (word) {
            case "export_snapshot", "snapshot export" -> ReplicationCommand.SnapshotAction.EXPORT;
            case "use_snapshot", "snapshot use" -> ReplicationCommand.SnapshotAction.USE;
            case "noexport_snapshot", "snapshot nothing" ->
                ReplicationCommand.SnapshotAction.NOTHING;
            case "two_phase" -> action;
            default ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "unrecognized option: " + word);
          };
    }
    return new ReplicationCommand.CreateSlot(name, isTemporary, plugin, action);
  }

  private void expectLogical() {
    if (!accept("logical")) {
      throw SqlException.unsupported("physical replication");
    }
  }

  private List<Option> parseOptions() {
    List<Option> options = new ArrayList<>();
    if (accept("(")) {
      do {
        String name = parseName();
        String next = tokens.peek();
        require(next != null);
        String value =
            ",".equals(next) || ")".equals(next)
                ? null
                : Objects.requireNonNull(next).startsWith("'")
                    ? removeQuotes(tokens.remove())
                    : parseName();
        options.add(new Option(name, value, List.of(), Position.NONE));
      } while (accept(","));
      require(accept(")"));
    }
    return options;
  }

  private String parseName() {
    require(!tokens.isEmpty() && tokens.element().matches("(?s)\".+\"|[\\w\\P{ASCII}].*"));
    String token = tokens.remove();
    return token.startsWith("\"") ? removeQuotes(token) : token.toLowerCase(Locale.ROOT);
  }

  private String removeQuotes(String token) {
    require(token.length() > 1);
    String quote = token.substring(0, 1);
    return token.substring(1, token.length() - 1).replace(quote + quote, quote);
  }

  private boolean accept(String keyword) {
    boolean matches = keyword.equalsIgnoreCase(tokens.peek());
    if (matches) {
      tokens.remove();
    }
    return matches;
  }

  private void require(boolean condition) {
    if (!condition) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          tokens.isEmpty()
              ? "syntax error at end of input"
              : "syntax error at or near \"" + tokens.peek() + "\"");
    }
  }
}
