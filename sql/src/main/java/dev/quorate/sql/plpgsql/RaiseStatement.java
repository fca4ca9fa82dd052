package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * RAISE and ASSERT.
 *
 * @param severity null for EXCEPTION
 * @param condition the condition's name or its code, as written
 * @param formatParts the text around the placeholders; empty without a format
 */
record RaiseStatement(
    Notice.@Nullable Severity severity,
    @Nullable String condition,
    List<String> formatParts,
    List<Expression> arguments,
    List<Map.Entry<String, Expression>> options)
    implements Action {
  private static final String MESSAGE = "message";
  private static final String ERRCODE = "errcode";

  private static final Map<String, SqlException.Field> FIELDS_BY_OPTION =
      Map.of(
          "detail", SqlException.Field.DETAIL,
          "hint", SqlException.Field.HINT,
          "column", SqlException.Field.COLUMN,
          "constraint", SqlException.Field.CONSTRAINT,
          "datatype", SqlException.Field.DATA_TYPE,
          "table", SqlException.Field.TABLE,
          "schema", SqlException.Field.SCHEMA);

  static Action parseAssert(Compiler compiler) {
    compiler.scanner.expect("assert");
    Expression condition = compiler.parseExpression(";", ",");
    Expression message = compiler.scanner.accept(",") ? compiler.parseExpression(";") : null;
    return Action.of(activation -> {
      ExecutionContext context = activation.getContext();
      String isEnabled = context.getSession().getSettings().findCustom("plpgsql.check_asserts");
      if ((isEnabled == null
              || isEnabled.isEmpty()
              || (Boolean) Types.BOOL.parseText(isEnabled, context))
          && !condition.test(activation)) {
        throw new SqlException(
            SqlState.ASSERT_FAILURE,
            Objects.requireNonNullElse(
                message == null ? null : message.evaluateText(activation), "assertion failed"));
      }
    });
  }

  static Action parseRaise(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("raise");
    if (scanner.isAt(";")) {
      return RaiseStatement::rethrow;
    }
    Notice.Severity severity = null;
    if (scanner.isAt("debug", "log", "info", "notice", "warning")) {
      severity = Notice.Severity.valueOf(scanner.next().text().toUpperCase(Locale.ROOT));
    } else {
      scanner.accept("exception");
    }
    String condition = null;
    List<String> formatParts = List.of();
    List<Expression> arguments = List.of();
    if (scanner.peek().kind() == Token.Kind.STRING) {
      formatParts = splitFormat(scanner.readString());
      arguments = scanner.accept(",") ? compiler.parseExpressions(";", "using") : List.of();
      if (arguments.size() != formatParts.size() - 1) {
        throw scanner.createError(
            SqlState.SYNTAX_ERROR,
            "too "
                + (arguments.size() < formatParts.size() ? "few" : "many")
                + " parameters specified for RAISE");
      }
    } else if (scanner.accept("sqlstate")) {
      condition = Conditions.parseCode(scanner);
    } else if (!scanner.isAt("using")) {
      condition = scanner.readName();
      var _ = Conditions.resolveName(condition);
    }
    return new RaiseStatement(
        severity,
        condition,
        formatParts,
        arguments,
        scanner.accept("using") ? parseOptions(compiler) : List.of());
  }

  private static List<Map.Entry<String, Expression>> parseOptions(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    List<Map.Entry<String, Expression>> options = new ArrayList<>();
    do {
      String name = scanner.peek().getSyntax();
      if (!scanner.isAt(MESSAGE, ERRCODE) && !FIELDS_BY_OPTION.containsKey(name)) {
        throw scanner.createSyntaxError("unrecognized RAISE statement option");
      }
      scanner.next();
      scanner.require(scanner.acceptAssignmentOperator());
      options.add(Map.entry(name, compiler.parseExpression(";", ",")));
    } while (scanner.accept(","));
    return List.copyOf(options);
  }

  /** Splits {@code format} at each percent sign that is not doubled. */
  private static List<String> splitFormat(String format) {
    List<String> parts = new ArrayList<>();
    StringBuilder part = new StringBuilder();
    for (int index = 0; index < format.length(); index++) {
      if (format.startsWith("%%", index)) {
        part.append(format.charAt(++index));
      } else if (format.charAt(index) == '%') {
        parts.add(part.toString());
        part.setLength(0);
      } else {
        part.append(format.charAt(index));
      }
    }
    parts.add(part.toString());
    return List.copyOf(parts);
  }

  private static Jump rethrow(Activation activation) {
    throw activation.prepareRethrow(activation.requireHandledError("RAISE without parameters"));
  }

  @Override
  public @Nullable Jump execute(Activation activation) {
    Map<String, String> valuesByOption = evaluateOptions(activation);
    String name = valuesByOption.get(ERRCODE);
    SqlState state =
        severity == null
            ? SqlState.RAISE_EXCEPTION
            : severity == Notice.Severity.WARNING
                ? SqlState.WARNING
                : SqlState.SUCCESSFUL_COMPLETION;
    Map<SqlException.Field, String> fields = new EnumMap<>(SqlException.Field.class);
    if (name != null && !name.equals(SqlState.SUCCESSFUL_COMPLETION.getCode())) {
      fields.put(
          SqlException.Field.RAISED_CODE,
          Conditions.isCode(name) ? name : Conditions.resolveName(name).getFirst());
    }
    FIELDS_BY_OPTION.forEach(
        (option, field) -> fields.compute(field, (_, _) -> valuesByOption.get(option)));
    String defaultMessage = name != null ? name : severity == null ? state.getCode() : "00000";
    String message = valuesByOption.getOrDefault(MESSAGE, defaultMessage);
    if (severity == null) {
      SqlException error = new SqlException(state, message);
      fields.forEach(error::with);
      throw error;
    }
    activation.getContext().sendNotice(new Notice(severity, state, message, fields));
    return null;
  }

  /** The condition is the value of ERRCODE, and the formatted text that of MESSAGE. */
  private Map<String, String> evaluateOptions(Activation activation) {
    Map<String, String> valuesByOption = new HashMap<>();
    if (condition != null) {
      valuesByOption.put(ERRCODE, condition);
    }
    if (!formatParts.isEmpty()) {
      valuesByOption.put(MESSAGE, formatMessage(activation));
    }
    for (Map.Entry<String, Expression> option : options) {
      String value = option.getValue().evaluateText(activation);
      if (value == null) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
      }
      if (valuesByOption.put(option.getKey(), value) != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "RAISE option already specified: " + option.getKey().toUpperCase(Locale.ROOT));
      }
    }
    return valuesByOption;
  }

  private String formatMessage(Activation activation) {
    StringBuilder message = new StringBuilder(formatParts.getFirst());
    for (int index = 0; index < arguments.size(); index++) {
      String argument =
          Objects.requireNonNullElse(arguments.get(index).evaluateText(activation), "<NULL>");
      Values.checkBytes(Character.BYTES * ((long) message.length() + argument.length()));
      message.append(argument).append(formatParts.get(index + 1));
    }
    return message.toString();
  }
}
