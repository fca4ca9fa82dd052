package dev.quorate.cli.bench.driver;

import static dev.quorate.pgwire.BackendEncoder.beginMessage;
import static dev.quorate.pgwire.BackendEncoder.endMessage;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.nio.channels.ClosedChannelException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends each statement in a round trip of its own, from the event loop, so that the calling thread
 * wakes once for a call. The messages are those of pgjdbc with {@code prepareThreshold=1}, except
 * that COMMIT is described and the first result of a statement is binary too.
 */
final class LightweightConnection extends BackendMessageHandler implements DriverConnection {
  private static final List<Statement> COMMIT = List.of(new Statement("COMMIT", List.of(), 0));
  private static final List<Statement> ROLLBACK = List.of(new Statement("ROLLBACK", List.of(), 0));
  private static final List<Statement> EMPTY = List.of(new Statement("", List.of(), 0));
  private static final int BINARY_FORMAT = 1;
  private static final int SMALLINT_OID = 21;
  private static final int INTEGER_OID = 23;
  private static final int BIGINT_OID = 20;

  /** One call of {@link #execute}. */
  private static final class Call extends CompletableFuture<Void> {
    final List<Statement> statements;
    final List<Result> results;
    int pendingReadyCount;
    long rowCount;
    long @Nullable [] firstRow;
    @Nullable SQLException error;

    Call(List<Statement> statements, List<Result> results) {
      this.statements = statements;
      this.results = results;
    }

    Statement getCurrentStatement() {
      return statements.get(results.size());
    }
  }

  private final Duration socketTimeout;

  // The caller and the event loop take turns, so each sees the other's writes.
  private final Map<String, String> statementNames = new HashMap<>();
  private @Nullable ChannelHandlerContext context;
  private @Nullable Call call;
  private boolean autoCommit = true;
  private boolean isInTransaction;

  LightweightConnection(Duration socketTimeout) {
    this.socketTimeout = socketTimeout;
  }

  Duration getSocketTimeout() {
    return socketTimeout;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void setAutoCommit(boolean autoCommit) {
    this.autoCommit = autoCommit;
  }

  @Override
  public void execute(List<Statement> statements, List<Result> results) throws SQLException {
    runCall(new Call(statements, results), !autoCommit && !isInTransaction, socketTimeout);
  }

  @Override
  public void commit() throws SQLException {
    if (isInTransaction) {
      execute(COMMIT, new ArrayList<>());
    }
  }

  @Override
  public void rollback() throws SQLException {
    if (isInTransaction) {
      execute(ROLLBACK, new ArrayList<>());
    }
  }

  @Override
  public boolean isValid(int timeoutSeconds) {
    if (!getChannel().isActive()) {
      return false;
    }
    try {
      runCall(new Call(EMPTY, new ArrayList<>()), false, Duration.ofSeconds(timeoutSeconds));
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  @Override
  public void close() {
    var _ = getChannel().close();
  }

  @Override
  void handleMessage(ChannelHandlerContext context, char type, ByteBuf body) throws SQLException {
    Call current = call;
    if (current == null) {
      return;
    }
    Statement statement = current.getCurrentStatement();
    switch (type) {
      case '1' -> statementNames.put(statement.sql(), createStatementName());
      case 'D' -> {
        if (current.firstRow == null) {
          current.firstRow = readRow(body, statement.columnCount());
        }
      }
      case 'C' -> current.rowCount = parseRowCount(readString(body));
      case 'E' -> current.error = readError(body);
      case 'Z' -> {
        isInTransaction = body.readByte() != 'I';
        if (--current.pendingReadyCount == 0) {
          finishStatement(current);
        }
      }
      default -> {}
    }
  }

  @Override
  boolean hasPendingRequest() {
    return call != null;
  }

  @Override
  void handleFailure(Throwable cause) {
    if (call != null) {
      // The connection closes after a FATAL error, which is the failure to report.
      call.completeExceptionally(call.error != null ? call.error : cause);
      call = null;
    }
  }

  private Channel getChannel() {
    return requireNonNull(context, "context").channel();
  }

  private void runCall(Call started, boolean begins, Duration timeout) throws SQLException {
    getChannel()
        .eventLoop()
        .execute(() -> {
          call = started;
          if (getChannel().isActive()) {
            startTimeout(requireNonNull(context), timeout);
            sendStatement(started, begins);
          } else {
            handleFailure(new ClosedChannelException());
          }
        });
    await(started);
  }

  private void finishStatement(Call current) {
    if (current.error != null) {
      handleFailure(current.error);
      return;
    }
    current.results.add(new Result(current.rowCount, current.firstRow));
    current.firstRow = null;
    if (current.results.size() < current.statements.size()) {
      sendStatement(current, false);
    } else {
      call = null;
      current.complete(null);
    }
  }

  private void sendStatement(Call current, boolean begins) {
    ByteBuf output = getChannel().alloc().ioBuffer();
    current.pendingReadyCount = begins ? 2 : 1;
    if (begins) {
      int lengthIndex = beginMessage(output, 'Q');
      endMessage(writeString(output, "BEGIN"), lengthIndex);
    }
    Statement statement = current.getCurrentStatement();
    String name = statementNames.get(statement.sql());
    if (name == null) {
      writeParse(output, createStatementName(), statement);
    }
    writeBind(output, name == null ? createStatementName() : name, statement.parameters());
    if (name == null || statement.columnCount() == 0) {
      int lengthIndex = beginMessage(output, 'D');
      endMessage(output.writeByte('P').writeByte(0), lengthIndex);
    }
    int lengthIndex = beginMessage(output, 'E');
    endMessage(output.writeByte(0).writeInt(0), lengthIndex);
    endMessage(output, beginMessage(output, 'S'));
    var _ = getChannel().writeAndFlush(output, getChannel().voidPromise());
  }

  /** The name changes only once the server has accepted a statement under it. */
  private String createStatementName() {
    return "S_" + statementNames.size();
  }

  private static void writeParse(ByteBuf output, String name, Statement statement) {
    StringBuilder sql = new StringBuilder();
    int parameterCount = 0;
    for (int index = 0; index < statement.sql().length(); index++) {
      char character = statement.sql().charAt(index);
      if (character == '?') {
        sql.append('$').append(++parameterCount);
      } else {
        sql.append(character);
      }
    }
    int lengthIndex = beginMessage(output, 'P');
    writeString(writeString(output, name), sql.toString()).writeShort(parameterCount);
    for (Number parameter : statement.parameters()) {
      output.writeInt(
          switch (parameter) {
            case Short _ -> SMALLINT_OID;
            case Integer _ -> INTEGER_OID;
            default -> BIGINT_OID;
          });
    }
    endMessage(output, lengthIndex);
  }

  private static void writeBind(ByteBuf output, String name, List<Number> parameters) {
    int lengthIndex = beginMessage(output, 'B');
    writeString(output.writeByte(0), name).writeShort(1).writeShort(BINARY_FORMAT);
    output.writeShort(parameters.size());
    for (Number parameter : parameters) {
      switch (parameter) {
        case Short value -> output.writeInt(Short.BYTES).writeShort(value);
        case Integer value -> output.writeInt(Integer.BYTES).writeInt(value);
        default -> output.writeInt(Long.BYTES).writeLong(parameter.longValue());
      }
    }
    endMessage(output.writeShort(1).writeShort(BINARY_FORMAT), lengthIndex);
  }

  private static long[] readRow(ByteBuf body, int columnCount) throws SQLException {
    body.skipBytes(Short.BYTES);
    long[] values = new long[columnCount];
    for (int index = 0; index < columnCount; index++) {
      int length = body.readInt();
      values[index] =
          switch (length) {
            case Short.BYTES -> body.readShort();
            case Integer.BYTES -> body.readInt();
            case Long.BYTES -> body.readLong();
            default ->
                throw new SQLException(
                    "column " + index + " has length " + length + ", which no integer has",
                    WRONG_RESULT);
          };
    }
    return values;
  }

  private static long parseRowCount(String tag) {
    int start = tag.lastIndexOf(' ') + 1;
    return start == 0 ? 0 : Long.parseLong(tag, start, tag.length(), 10);
  }
}
