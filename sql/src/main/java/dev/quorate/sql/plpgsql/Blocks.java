package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TransactionException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocks and their exception handlers. */
final class Blocks {
  private record Handler(Conditions conditions, Action body) {}

  /** {@code stateSlot} and {@code messageSlot} are those of SQLSTATE and SQLERRM. */
  private record Handlers(List<Handler> handlers, int stateSlot, int messageSlot) {}

  private Blocks() {}

  static Action parseBlock(Compiler compiler, @Nullable String label) {
    BodyScanner scanner = compiler.scanner;
    return compiler.parseInNamespace(
        label,
        false,
        namespace -> {
          Action initialization = Declarations.parseSection(compiler);
          scanner.expect("begin");
          Action body = compiler.parseStatements();
          Handlers handlers = scanner.accept("exception") ? parseHandlers(compiler) : null;
          scanner.expect("end");
          compiler.parseEndLabel(label);
          Jump exit = namespace.exit;
          return activation -> {
            var _ = initialization.execute(activation);
            Jump jump =
                handlers == null
                    ? body.execute(activation)
                    : executeGuarded(activation, body, handlers);
            return exit.equals(jump) ? null : jump;
          };
        });
  }

  private static Handlers parseHandlers(Compiler compiler) {
    Variable state =
        new Variable("sqlstate", compiler.allocateSlot(), Types.TEXT, true, false, null);
    Variable message =
        new Variable("sqlerrm", compiler.allocateSlot(), Types.TEXT, true, false, null);
    compiler.namespace.add(state.name(), state);
    compiler.namespace.add(message.name(), message);
    List<Handler> handlers = new ArrayList<>();
    do {
      compiler.scanner.expect("when");
      Conditions conditions = Conditions.parseList(compiler.scanner);
      compiler.scanner.expect("then");
      handlers.add(new Handler(conditions, compiler.parseStatements()));
    } while (compiler.scanner.isAt("when"));
    return new Handlers(List.copyOf(handlers), state.slot(), message.slot());
  }

  private static @Nullable Jump executeGuarded(
      Activation activation, Action body, Handlers handlers) {
    Step blockStep = activation.step;
    Activation.Savepoint savepoint = activation.createSavepoint();
    SqlException error;
    try {
      return body.execute(activation);
    } catch (SqlException e) {
      error = e;
    } catch (TransactionException e) {
      activation.throwInterrupt();
      error = convertIfRecoverable(e);
    } finally {
      activation.leaveSavepoint();
    }
    activation.throwInterrupt();
    Handler handler = findHandler(handlers, error);
    SqlException outerError = activation.handledError;
    activation.handledError = activation.addContext(error);
    activation.rollBackTo(savepoint);
    activation.step = blockStep;
    activation.values[handlers.stateSlot()] = error.getCode();
    activation.values[handlers.messageSlot()] = error.getMessage();
    try {
      return handler.body().execute(activation);
    } finally {
      activation.handledError = outerError;
    }
  }

  /** After any other failure the attempt or its transaction cannot go on, so this throws it. */
  private static SqlException convertIfRecoverable(TransactionException failure) {
    SqlState state =
        switch (failure.getReason()) {
          case LOCK_TIMEOUT -> SqlState.LOCK_NOT_AVAILABLE;
          case SEQUENCE_EXHAUSTED -> SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED;
          default -> throw failure;
        };
    return new SqlException(state, String.valueOf(failure.getMessage()));
  }

  /** Throws {@code error} if no handler may catch it. */
  private static Handler findHandler(Handlers handlers, SqlException error) {
    for (Handler handler : handlers.handlers()) {
      if (handler.conditions().matches(error)) {
        return handler;
      }
    }
    throw error;
  }
}
