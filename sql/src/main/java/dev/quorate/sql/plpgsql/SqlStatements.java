package dev.quorate.sql.plpgsql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token;
import dev.quorate.sql.runtime.ResultColumn;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Static SQL, PERFORM and EXECUTE. */
final class SqlStatements {
  private record Into(RowTarget target, boolean isStrict, RowSink.TypeCache types) {
    static Into parse(Compiler compiler) {
      boolean isStrict = compiler.scanner.accept("strict");
      return new Into(
          new RowTarget(compiler, RowTarget.readNames(compiler.scanner)),
          isStrict,
          new RowSink.TypeCache());
    }

    void assign(Activation activation, @Nullable FirstRowSink sink, boolean requiresSingleRow) {
      List<ResultColumn> columns = sink == null ? null : sink.getColumns();
      if (sink == null || columns == null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "INTO used with a command that cannot return data");
      }
      if (isStrict && sink.rowCount == 0) {
        throw new SqlException(SqlState.NO_DATA_FOUND, "query returned no rows");
      }
      if ((isStrict || requiresSingleRow) && sink.rowCount > 1) {
        throw new SqlException(SqlState.TOO_MANY_ROWS, "query returned more than one row")
            .with(
                SqlException.Field.HINT,
                "Make sure the query returns a single row, or use LIMIT 1.");
      }
      target.assignRow(activation, types.getRowType(columns), sink.getFirstRow());
    }
  }

  private SqlStatements() {}

  static Action parsePerform(Compiler compiler) {
    String text = compiler.scanner.readSql("statement", ";");
    SqlFragment query = compiler.createStatement("SELECT" + text.substring("perform".length()));
    return Action.of(activation -> {
      FirstRowSink sink = run(activation, query.bind(activation), FirstRowSink.NO_LIMIT);
      activation.setFound(sink.rowCount > 0);
    });
  }

  /** Parses any other statement. Spaces replace its INTO clause, so that positions are kept. */
  static Action parseStatic(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    int start = scanner.peek().start();
    boolean definesRoutine =
        scanner.isAt("create")
            && IntStream.of(1, 3)
                .mapToObj(scanner::peek)
                .anyMatch(token -> token.is("function") || token.is("procedure"));
    Into into = null;
    int intoStart = start;
    int intoEnd = start;
    int depth = 0;
    scanner.require(!scanner.isAt(";"));
    while (depth > 0 || !scanner.isAt(";")) {
      Token token = scanner.next();
      if (token.is("(") || (definesRoutine && (token.is("begin") || token.is("case")))) {
        depth++;
      } else if (token.is(")") || (definesRoutine && token.is("end"))) {
        depth--;
      } else if (token.is("insert") || token.is("merge")) {
        scanner.accept("into");
      } else if (token.is("into")) {
        if (into != null) {
          throw scanner.createSyntaxError("INTO specified more than once");
        }
        into = Into.parse(compiler);
        intoStart = token.start();
        intoEnd = scanner.isAt(";") ? scanner.getConsumedEnd() : scanner.peek().start();
      }
    }
    StringBuilder text = new StringBuilder(scanner.getSourceFrom(start));
    text.replace(intoStart - start, intoEnd - start, " ".repeat(intoEnd - intoStart));
    scanner.require(!text.toString().isBlank());
    return createStatic(compiler.createStatement(text.toString().stripTrailing()), into);
  }

  private static Action createStatic(SqlFragment sql, @Nullable Into into) {
    boolean setsFound = sql.findSyntaxTree() instanceof DataStatement;
    boolean isModification = setsFound && !(sql.findSyntaxTree() instanceof Query);
    return Action.of(activation -> {
      boolean countsRows =
          into != null
              && (into.isStrict() || ExtraCheck.TOO_MANY_ROWS.isEnabled(activation.call.context()));
      long rowLimit = into == null ? FirstRowSink.NO_LIMIT : countsRows ? 2 : 1;
      FirstRowSink sink = run(activation, sql.bind(activation), rowLimit);
      if (setsFound) {
        activation.setFound(activation.rowCount > 0);
      }
      if (into != null) {
        if (sink.rowCount > 1 && !into.isStrict() && !isModification) {
          ExtraCheck.TOO_MANY_ROWS.reportViolation(
              activation.call.context(), "query returned more than one row");
        }
        into.assign(activation, sink, isModification);
      } else if (sink.getColumns() != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "query has no destination for result data")
            .with(
                SqlException.Field.HINT,
                "If you want to discard the results of a SELECT, use PERFORM instead.");
      }
    });
  }

  static Action parseExecute(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    scanner.expect("execute");
    Expression text = compiler.parseExpression(";", "into", "using");
    Into earlyInto = scanner.accept("into") ? Into.parse(compiler) : null;
    DynamicSql sql =
        new DynamicSql(
            text,
            scanner.accept("using") ? compiler.parseExpressions(";", "into", "using") : List.of());
    Into into = earlyInto == null && scanner.accept("into") ? Into.parse(compiler) : earlyInto;
    return Action.of(activation -> {
      FirstRowSink lastSink = null;
      activation.rowCount = 0;
      for (Command command : sql.bindScript(activation)) {
        if (command.statement().getSyntaxTree() instanceof DdlStatement.CreateTableAs
            && !command
                .statement()
                .getText()
                .regionMatches(true, 0, "create", 0, "create".length())) {
          throw new SqlException(
                  SqlState.FEATURE_NOT_SUPPORTED, "EXECUTE of SELECT ... INTO is not implemented")
              .with(
                  SqlException.Field.HINT,
                  "Use EXECUTE ... INTO or EXECUTE CREATE TABLE ... AS instead.");
        }
        lastSink = new FirstRowSink(activation, command, FirstRowSink.NO_LIMIT);
        activation.rowCount =
            Math.max(activation.executeAtomically(command, lastSink).rowCount(), lastSink.rowCount);
      }
      if (into != null) {
        into.assign(activation, lastSink, false);
      }
    });
  }

  private static FirstRowSink run(Activation activation, Command command, long rowLimit) {
    FirstRowSink sink = new FirstRowSink(activation, command, rowLimit);
    activation.rowCount = Math.max(activation.execute(command, sink).rowCount(), sink.rowCount);
    return sink;
  }
}
