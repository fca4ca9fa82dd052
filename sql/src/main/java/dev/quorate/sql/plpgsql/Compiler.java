package dev.quorate.sql.plpgsql;

import dev.quorate.sql.binder.PlanSize;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResolvedRoutine;
import dev.quorate.sql.runtime.VariableResolver;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of the compilation of one body, and the choice of a rule for each statement. */
final class Compiler {
  private static final int MAX_NESTING_DEPTH = 500;

  final BodyScanner scanner;
  final NameResolver resolver;

  /** Whether a syntax error in SQL fails the compilation, and not only its own execution. */
  final boolean checksSyntax;

  VariableResolver.ConflictRule conflictRule = VariableResolver.ConflictRule.ERROR;
  Namespace namespace;

  private final ResolvedRoutine routine;
  private final ExecutionContext context;
  private final List<Variable> parameters = new ArrayList<>();
  private final ReturnStatements returns;
  private final List<Variable> rowVariables = new ArrayList<>();
  private int slotCount;
  private int maxParameterCount;
  private int nestingDepth;

  private Compiler(ResolvedRoutine routine, ExecutionContext context, boolean checksSyntax) {
    this.routine = routine;
    this.context = context;
    this.checksSyntax = checksSyntax;
    scanner = new BodyScanner(routine.definition().body().source());
    resolver = context.createResolver();
    namespace = new Namespace(null, routine.definition().name(), false);
    returns = new ReturnStatements(routine, isTrigger(), declareParameters());
  }

  static Program compile(ResolvedRoutine routine, ExecutionContext context, boolean checksSyntax) {
    String source = routine.definition().body().source();
    new PlanSize(context).addText(source);
    try {
      return new Compiler(routine, context, checksSyntax).compileProgram();
    } catch (SqlException e) {
      throw e.getFields().containsKey(SqlException.Field.POSITION)
          ? e.addStatementContext("body", source, 0)
          : e;
    }
  }

  Collation getCollation() {
    return routine.collation();
  }

  boolean keepsOperandDomain() {
    return routine.definition().keepsOperandDomain();
  }

  private boolean isTrigger() {
    return routine.definition().resultTypeOid() == Types.TRIGGER.getOid();
  }

  /** Returns the output parameters. */
  private List<Variable> declareParameters() {
    List<Variable> outputs = new ArrayList<>();
    for (RoutineDefinition.Parameter parameter : routine.definition().parameters()) {
      String number = "$" + (parameters.size() + 1);
      if (namespace.declares(parameter.name())) {
        throw new SqlException(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "parameter name \"" + parameter.name() + "\" used more than once");
      }
      Variable variable =
          declare(
              parameter.name().isEmpty() ? number : parameter.name(),
              routine.parameterTypes().get(parameters.size()));
      namespace.add(number, variable);
      parameters.add(variable);
      if (parameter.mode().isOutput()) {
        outputs.add(variable);
      }
    }
    return outputs;
  }

  private Program compileProgram() {
    TriggerVariables triggerVariables = null;
    if (isTrigger()) {
      if (!parameters.isEmpty()) {
        throw new SqlException(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "trigger functions cannot have declared arguments");
      }
      triggerVariables =
          new TriggerVariables(
              this, routine.triggerRelation() == null ? Types.RECORD : routine.resultType());
    } else if (routine.definition().resultTypeOid() != routine.resultType().getDeclaredOid()) {
      // The result is polymorphic.
      declare("$0", routine.resultType());
    }
    int foundSlot = declare("found", Types.BOOL).slot();
    parseOptions();
    String label = parseLabel();
    Action body;
    try {
      body = Blocks.parseBlock(this, label);
    } finally {
      CatalogReads.record(context.getTransaction(), resolver.getReadIds());
    }
    scanner.accept(";");
    scanner.require(scanner.isAtEnd());
    return new Program(
        routine.signatureText(),
        List.copyOf(parameters),
        List.copyOf(rowVariables),
        triggerVariables,
        returns,
        body,
        slotCount,
        foundSlot,
        maxParameterCount,
        resolver.getReadIds(),
        listRowTypeOids());
  }

  private int[] listRowTypeOids() {
    return rowVariables.stream()
        .flatMap(variable -> streamParts(variable.type()))
        .filter(DataType::isComposite)
        .mapToInt(DataType::getOid)
        .distinct()
        .toArray();
  }

  private static Stream<DataType> streamParts(DataType type) {
    return Stream.concat(
        Stream.of(type), type.listComponents().stream().flatMap(Compiler::streamParts));
  }

  private void parseOptions() {
    while (scanner.accept("#")) {
      if (scanner.accept("variable_conflict")) {
        scanner.require(scanner.isAt("error", "use_variable", "use_column"));
        conflictRule =
            VariableResolver.ConflictRule.valueOf(scanner.next().text().toUpperCase(Locale.ROOT));
      } else {
        // These only add diagnostic output.
        scanner.require(
            scanner.accept("print_strict_params", "on")
                || scanner.accept("print_strict_params", "off")
                || scanner.accept("option", "dump"));
      }
    }
  }

  Variable declare(String name, DataType type) {
    return declare(name, type, false, false);
  }

  Variable declare(String name, DataType type, boolean isConstant, boolean isNotNull) {
    Variable variable = new Variable(name, allocateSlot(), type, isConstant, isNotNull, null);
    namespace.add(name, variable);
    if (variable.hasFields()) {
      rowVariables.add(variable);
    }
    return variable;
  }

  void checkShadowing(String name) {
    if (checksSyntax && namespace.find(List.of(name)) != null) {
      ExtraCheck.SHADOWED_VARIABLES.reportViolation(
          context, "variable \"" + name + "\" shadows a previously defined variable");
    }
  }

  int allocateSlot() {
    return slotCount++;
  }

  void recordParameterCount(int count) {
    maxParameterCount = Math.max(maxParameterCount, count);
  }

  /** Runs {@code rule} in a new namespace, which it is given. */
  <T> T parseInNamespace(@Nullable String label, boolean isLoop, Function<Namespace, T> rule) {
    Namespace outer = namespace;
    namespace = new Namespace(outer, label, isLoop);
    T result = rule.apply(namespace);
    namespace = outer;
    return result;
  }

  Expression parseExpression(String... terminators) {
    return new Expression(scanner.readSql("expression", terminators), this);
  }

  /** Parses expressions that commas separate. */
  List<Expression> parseExpressions(String... terminators) {
    String[] withComma =
        Stream.concat(Arrays.stream(terminators), Stream.of(",")).toArray(String[]::new);
    List<Expression> expressions = new ArrayList<>();
    do {
      expressions.add(parseExpression(withComma));
    } while (scanner.accept(","));
    return List.copyOf(expressions);
  }

  SqlFragment createStatement(String text) {
    return new SqlFragment("SQL statement", "", text, this);
  }

  Namespace.Reference resolveReference(List<String> names) {
    Namespace.Reference reference = namespace.find(names);
    if (reference == null) {
      throw scanner.createError(
          SqlState.SYNTAX_ERROR, "\"" + String.join(".", names) + "\" is not a known variable");
    }
    return reference;
  }

  /** Parses the optional label after the END of a block or loop that has {@code label}. */
  void parseEndLabel(@Nullable String label) {
    if (scanner.isAtName()) {
      String endLabel = scanner.peek().text();
      if (!endLabel.equals(label)) {
        throw scanner.createError(
            SqlState.SYNTAX_ERROR,
            label == null
                ? "end label \"%s\" specified for unlabeled block".formatted(endLabel)
                : "end label \"%s\" differs from block's label \"%s\"".formatted(endLabel, label));
      }
      scanner.next();
    }
  }

  private @Nullable String parseLabel() {
    if (!scanner.accept("<<")) {
      return null;
    }
    String label = scanner.readName();
    scanner.expect(">>");
    return label;
  }

  /** Parses statements up to the keyword that ends a block, a branch or a loop. */
  Action parseStatements() {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw scanner.createError(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement nesting exceeds the limit of " + MAX_NESTING_DEPTH + " levels");
    }
    List<Step> steps = new ArrayList<>();
    while (!scanner.isAt("end", "else", "elsif", "elseif", "exception", "when")
        || isAtAssignment()) {
      if (!scanner.accept("null")) {
        steps.add(parseStatement());
      }
      scanner.expect(";");
    }
    nestingDepth--;
    return Step.createSequence(steps);
  }

  /** No statement has one of these after its keyword, which may thus name a variable. */
  private boolean isAtAssignment() {
    return scanner.isAtName() && Stream.of(":=", "=", "[", ".").anyMatch(scanner.peek(1)::is);
  }

  private Step parseStatement() {
    String label = parseLabel();
    int line = scanner.getLine();
    String keyword = scanner.peek().getSyntax();
    if (label != null) {
      scanner.require(scanner.isAt("declare", "begin", "loop", "while", "for", "foreach"));
    } else if (isAtAssignment()) {
      return new Step(line, "at assignment", Assignments.parseAssignment(this));
    }
    String description = "at " + keyword.toUpperCase(Locale.ROOT);
    return switch (keyword) {
      case "declare", "begin" ->
          new Step(line, "at statement block", Blocks.parseBlock(this, label));
      case "if" -> new Step(line, description, Branches.parseIf(this));
      case "case" -> new Step(line, description, Branches.parseCase(this));
      case "exit", "continue" -> new Step(line, description, Branches.parseExit(this));
      case "loop", "while" -> new Step(line, description, Loops.parseWhile(this, label));
      case "for" -> Loops.parseFor(this, label, line);
      case "foreach" -> new Step(line, "at FOREACH over array", Loops.parseForeach(this, label));
      case "return" -> returns.parseReturn(this, line);
      case "raise" -> new Step(line, description, RaiseStatement.parseRaise(this));
      case "assert" -> new Step(line, description, RaiseStatement.parseAssert(this));
      case "get" ->
          new Step(
              line,
              scanner.peek(1).is("stacked") ? "at GET STACKED DIAGNOSTICS" : "at GET DIAGNOSTICS",
              Diagnostics.parseGet(this));
      case "open" -> new Step(line, description, CursorStatements.parseOpen(this));
      case "fetch", "move" -> new Step(line, description, CursorStatements.parseFetch(this));
      case "close" -> new Step(line, description, CursorStatements.parseClose(this));
      case "perform" -> new Step(line, description, SqlStatements.parsePerform(this));
      case "execute" -> new Step(line, description, SqlStatements.parseExecute(this));
      case "call" -> new Step(line, description, new CallStatement(this));
      case "commit", "rollback" ->
          new Step(line, description, TransactionCommands.parseCommand(scanner));
      case "do" -> new Step(line, description, SqlStatements.parseStatic(this));
      default -> new Step(line, "at SQL statement", SqlStatements.parseStatic(this));
    };
  }
}
