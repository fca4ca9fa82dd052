package dev.quorate.sql.catalog;

import dev.quorate.sql.function.Volatility;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined function or procedure. It names types by OID, so that it stays current when a row
 * type or an enum changes.
 *
 * @param resultTypeOid pg_proc.prorettype: {@code record} with several output parameters, and for a
 *     procedure with any
 */
public record RoutineDefinition(
    int oid,
    int schemaOid,
    String name,
    Acl acl,
    Kind kind,
    List<Parameter> parameters,
    int resultTypeOid,
    boolean returnsSet,
    Body body,
    Attributes attributes)
    implements CatalogObject {

  /** pg_proc.prokind. */
  public enum Kind {
    FUNCTION,
    PROCEDURE
  }

  /** pg_proc.proargmodes. {@code TABLE} is a column of RETURNS TABLE. */
  public enum Mode {
    IN,
    OUT,
    INOUT,
    VARIADIC,
    TABLE;

    public boolean isInput() {
      return this == IN || this == INOUT || this == VARIADIC;
    }

    public boolean isOutput() {
      return this == OUT || this == INOUT || this == TABLE;
    }
  }

  /**
   * A declared parameter.
   *
   * @param name empty if it has none
   * @param defaultExpression stored text, or null if an argument is required
   */
  public record Parameter(
      String name, Mode mode, int typeOid, @Nullable String defaultExpression) {}

  /**
   * The code of a routine.
   *
   * @param isStandard whether {@code source} is stored text from RETURN or BEGIN ATOMIC, whose
   *     names were resolved at creation
   */
  public record Body(String language, String source, boolean isStandard) {}

  /**
   * What ALTER FUNCTION can change.
   *
   * @param parallelSafety pg_proc.proparallel
   * @param settings the values of the SET clauses by name, in the order written
   */
  public record Attributes(
      Volatility volatility,
      boolean isStrict,
      boolean isSecurityDefiner,
      boolean isLeakproof,
      char parallelSafety,
      float cost,
      float rowCount,
      Map<String, String> settings) {}

  public boolean isProcedure() {
    return kind == Kind.PROCEDURE;
  }

  public List<Parameter> listInputs() {
    return parameters.stream().filter(parameter -> parameter.mode().isInput()).toList();
  }

  public List<Parameter> listOutputs() {
    return parameters.stream().filter(parameter -> parameter.mode().isOutput()).toList();
  }
}
