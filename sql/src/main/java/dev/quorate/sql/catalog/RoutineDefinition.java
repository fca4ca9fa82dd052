package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.function.Volatility;
import java.util.Collections;
import java.util.LinkedHashMap;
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

  public static final float DEFAULT_COST = 100;
  public static final float DEFAULT_ROW_COUNT = 1000;

  /** pg_proc.prokind. */
  public enum Kind {
    FUNCTION,
    PROCEDURE,
    AGGREGATE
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
   * @param isStandard whether {@code source} is RETURN or BEGIN ATOMIC. It then qualifies the name
   *     of every object that is not built in.
   * @param usedOids the objects that a standard body names
   * @param usesBaseTypes see {@link #keepsOperandDomain}. It is fixed with the overloads of a
   *     standard body, and false for any other.
   */
  public record Body(
      String language,
      String source,
      boolean isStandard,
      List<Integer> usedOids,
      @Nullable Aggregation aggregation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean usesBaseTypes) {
    public Body(String language, String source, boolean isStandard, List<Integer> usedOids) {
      this(language, source, isStandard, usedOids, null, false);
    }

    public Body withSource(String newSource, List<Integer> newUsedOids) {
      return new Body(language, newSource, isStandard, newUsedOids, aggregation, usesBaseTypes);
    }

    public Body withBaseTypes() {
      return new Body(language, source, isStandard, usedOids, aggregation, true);
    }
  }

  /**
   * How an aggregate computes its result. Each function is built in or user-defined.
   *
   * @param finalOid 0 if the state is the result
   * @param passesInputTypes whether the final function also takes a null for each input
   * @param inverseOid the function that removes an input from the state of a moving form, or 0
   * @param movingForm the form for a window frame whose start moves
   */
  public record Aggregation(
      int stateTypeOid,
      @Nullable String initialState,
      int transitionOid,
      int finalOid,
      boolean passesInputTypes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int inverseOid,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Aggregation movingForm) {
    public Aggregation withMovingForm(Aggregation newMovingForm) {
      return new Aggregation(
          stateTypeOid,
          initialState,
          transitionOid,
          finalOid,
          passesInputTypes,
          inverseOid,
          newMovingForm);
    }
  }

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
      Map<String, String> settings) {
    /** This mark is stored as a SET clause, so that ALTER FUNCTION can set and reset it. */
    public static final String RULES_VERSION = "quorate.rules_version";

    /** Returns whether the routine keeps the collations and operand types of cluster version 4. */
    public boolean usesVersion4Rules() {
      return "4".equals(settings.get(RULES_VERSION));
    }

    public Attributes withVersion4Rules() {
      Map<String, String> marked = new LinkedHashMap<>(settings);
      marked.put(RULES_VERSION, "4");
      return new Attributes(
          volatility,
          isStrict,
          isSecurityDefiner,
          isLeakproof,
          parallelSafety,
          cost,
          rowCount,
          Collections.unmodifiableMap(marked));
    }

    /**
     * Returns the settings that a call applies and a dump prints. PostgreSQL would accept the mark
     * only from a superuser.
     */
    public Map<String, String> listVisibleSettings() {
      if (!usesVersion4Rules()) {
        return settings;
      }
      Map<String, String> visible = new LinkedHashMap<>(settings);
      visible.remove(RULES_VERSION);
      return visible;
    }
  }

  /**
   * Stored text qualifies a call with this prefix and the routine's OID in place of a schema, so
   * that neither a rename nor a new overload changes its meaning. No schema can have such a name.
   */
  static final String STORED_QUALIFIER_PREFIX = "pg_routine_";

  /** Returns the OID that {@code name} has in stored text, or 0 if it is an ordinary name. */
  public static int findStoredOid(QualifiedName name) {
    String schema = name.schema();
    return schema != null && schema.matches(STORED_QUALIFIER_PREFIX + "[0-9]{1,10}")
        ? (int) Long.parseLong(schema.substring(STORED_QUALIFIER_PREFIX.length()))
        : 0;
  }

  /** Returns false if {@code storedText} calls no user-defined routine. */
  public static boolean mayBeCalledBy(String storedText) {
    return storedText.contains(STORED_QUALIFIER_PREFIX);
  }

  /** Returns the qualifier of this routine's calls in stored text. */
  public String getStoredQualifier() {
    return STORED_QUALIFIER_PREFIX + oid;
  }

  /** Returns the word for this routine in messages. */
  public String getKindName() {
    return isProcedure() ? "procedure" : "function";
  }

  /** Returns pg_proc.proargtypes, which identifies an overload. */
  public List<Integer> listInputTypeOids() {
    return listInputs().stream().map(Parameter::typeOid).toList();
  }

  public RoutineDefinition withName(int newSchemaOid, String newName) {
    return new RoutineDefinition(
        oid,
        newSchemaOid,
        newName,
        acl,
        kind,
        parameters,
        resultTypeOid,
        returnsSet,
        body,
        attributes);
  }

  public RoutineDefinition withOid(int newOid) {
    return new RoutineDefinition(
        newOid,
        schemaOid,
        name,
        acl,
        kind,
        parameters,
        resultTypeOid,
        returnsSet,
        body,
        attributes);
  }

  public RoutineDefinition withAcl(Acl newAcl) {
    return new RoutineDefinition(
        oid,
        schemaOid,
        name,
        newAcl,
        kind,
        parameters,
        resultTypeOid,
        returnsSet,
        body,
        attributes);
  }

  public RoutineDefinition withAttributes(Attributes newAttributes) {
    return new RoutineDefinition(
        oid,
        schemaOid,
        name,
        acl,
        kind,
        parameters,
        resultTypeOid,
        returnsSet,
        body,
        newAttributes);
  }

  public RoutineDefinition withCode(List<Parameter> newParameters, Body newBody) {
    return new RoutineDefinition(
        oid,
        schemaOid,
        name,
        acl,
        kind,
        List.copyOf(newParameters),
        resultTypeOid,
        returnsSet,
        newBody,
        attributes);
  }

  /** Returns whether every call that names this routine gives the result of {@code old}. */
  public boolean hasSameCode(@Nullable RoutineDefinition old) {
    return old != null
        && body.equals(old.body)
        && parameters.equals(old.parameters)
        && attributes.isStrict == old.attributes.isStrict
        && attributes.settings.equals(old.attributes.settings);
  }

  /** Returns whether stored results can depend on the domains of the body's operands. */
  public boolean keepsOperandDomain() {
    return body.isStandard() ? !body.usesBaseTypes() : mayHaveStoredResults();
  }

  public boolean mayHaveStoredResults() {
    return attributes.volatility == Volatility.IMMUTABLE || attributes.usesVersion4Rules();
  }

  public boolean isRangeConstructor() {
    return kind == Kind.FUNCTION && body.language().equals(RangeType.LANGUAGE);
  }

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
