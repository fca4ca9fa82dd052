package dev.quorate.sql.ast;

import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or names a function, a procedure or an aggregate. */
public sealed interface RoutineStatement extends DdlStatement.Extended {
  /** The name of each constant but the last is its keyword. */
  enum ParameterMode {
    IN,
    OUT,
    INOUT,
    VARIADIC,
    TABLE
  }

  /**
   * The type of a parameter or a result: {@code name}, or if that is null {@code column%TYPE}.
   *
   * @param column the parts of a column's qualified name
   */
  record TypeReference(@Nullable TypeName name, List<String> column) {}

  /** {@code name} is empty, and {@code mode} is null, if it was not written. */
  record Parameter(
      String name, @Nullable ParameterMode mode, TypeReference type, @Nullable Expr defaultValue) {}

  /** An existing routine; {@code parameters} is null if only its name was written. */
  record Signature(QualifiedName name, @Nullable List<Parameter> parameters) {}

  /**
   * A SET or RESET clause.
   *
   * @param name null for {@code RESET ALL}
   * @param values empty to reset, and with {@code isFromCurrent}
   */
  record SettingClause(@Nullable String name, List<String> values, boolean isFromCurrent) {}

  /**
   * The clauses of CREATE and ALTER.
   *
   * @param options {@code as}, {@code language}, {@code volatility}, {@code parallel}, {@code cost}
   *     and {@code rows}, and the Booleans {@code strict}, {@code security} and {@code leakproof}
   */
  record Clauses(List<Option> options, List<SettingClause> settings) {
    public @Nullable String findValue(String name) {
      return options.stream()
          .filter(option -> option.name().equals(name))
          .findFirst()
          .map(Option::value)
          .orElse(null);
    }
  }

  /**
   * Starts the body of a routine with the rules of cluster version 4, in a dump. PostgreSQL would
   * accept a SET clause for them only from a superuser.
   */
  String VERSION_4_COMMENT = "/* quorate.rules_version = 4 */ ";

  /** In a dump, precedes a standard body that has base types although its attributes imply none. */
  String BASE_TYPES_COMMENT = "/* quorate.operand_types = base */ ";

  /** Is the opposite of {@link #BASE_TYPES_COMMENT}. Either follows {@link #VERSION_4_COMMENT}. */
  String DOMAIN_TYPES_COMMENT = "/* quorate.operand_types = domain */ ";

  /**
   * {@code CREATE FUNCTION} or {@code CREATE PROCEDURE}.
   *
   * @param standardBody the text of {@code RETURN expression} or {@code BEGIN ATOMIC ... END}
   */
  record Create(
      ObjectKind kind,
      QualifiedName name,
      boolean orReplace,
      List<Parameter> parameters,
      @Nullable TypeReference resultType,
      boolean returnsSet,
      Clauses clauses,
      @Nullable String standardBody)
      implements RoutineStatement {
    @Override
    public String getCommand() {
      return "CREATE " + kind;
    }
  }

  /** {@code action} changes the name, the schema or the owner; otherwise there are clauses. */
  record Alter(ObjectKind kind, Signature routine, @Nullable AlterAction action, Clauses clauses)
      implements RoutineStatement {
    @Override
    public String getCommand() {
      return "ALTER " + kind;
    }
  }

  record Drop(ObjectKind kind, List<Signature> routines, boolean ifExists, boolean cascade)
      implements RoutineStatement {
    @Override
    public String getCommand() {
      return "DROP " + kind;
    }
  }

  /** A null {@code text} removes the comment. */
  record Comment(ObjectKind kind, Signature routine, @Nullable String text)
      implements RoutineStatement {
    @Override
    public String getCommand() {
      return "COMMENT";
    }
  }

  /** {@code grant}, which has no objects, on {@code routines}. */
  record Grant(DdlStatement.Grant grant, List<Signature> routines) implements RoutineStatement {
    @Override
    public String getCommand() {
      return grant.revoke() ? "REVOKE" : "GRANT";
    }
  }
}
