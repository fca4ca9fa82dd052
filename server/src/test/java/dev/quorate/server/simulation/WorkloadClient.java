package dev.quorate.server.simulation;

import static java.util.stream.Collectors.joining;

import dev.quorate.server.simulation.ClientConnection.Reply;
import dev.quorate.server.simulation.ClientConnection.Response;
import dev.quorate.server.simulation.Operation.Kind;
import dev.quorate.server.simulation.TransactionRecord.Outcome;
import dev.quorate.server.simulation.TransactionRecord.Step;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs transactions one after another, and records them. It reconnects, but never retries. */
final class WorkloadClient {
  private enum Protocol {
    SIMPLE,
    UNNAMED,
    PREPARED
  }

  private static final List<String> LOCAL_EXECUTION_SETTINGS =
      List.of("= always", "= always", "= always", "= off", "TO DEFAULT");

  private final SimulatedCluster cluster;
  private final SimulatedEventLoop loop;
  private final Workload workload;
  private final List<TransactionRecord> history;
  private final Deque<Operation> unsentOperations = new ArrayDeque<>();
  private final boolean interrupts;
  private final double pipelineProbability;
  private int remainingCount;
  private boolean isFinished;
  private ClientConnection connection;
  private Protocol protocol;
  private String description;
  private TransactionRecord transaction;

  WorkloadClient(
      SimulatedCluster cluster,
      Workload workload,
      List<TransactionRecord> history,
      int transactionCount) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = history;
    loop = cluster.loop;
    remainingCount = transactionCount;
    interrupts = loop.drawBoolean(0.3);
    pipelineProbability = loop.random.nextInt(3) * 0.3;
    connect();
  }

  boolean isFinished() {
    return isFinished;
  }

  private void connect() {
    SimulatedNode node = cluster.drawNode();
    connection = new ClientConnection(cluster, node);
    protocol = Protocol.values()[loop.random.nextInt(Protocol.values().length)];
    String settings =
        "SET quorate.local_execution %s; SET statement_timeout = %d"
            .formatted(
                LOCAL_EXECUTION_SETTINGS.get(loop.random.nextInt(LOCAL_EXECUTION_SETTINGS.size())),
                interrupts && loop.random.nextBoolean() ? 1 + loop.drawMicros(999_000) / 1_000 : 0);
    description = "node %d, %s, %s".formatted(node.id, protocol, settings);
    await(
        connection.sendQuery(settings + "; " + ClientConnection.DISABLE_PARALLELISM),
        _ -> startTransaction());
  }

  private void startTransaction() {
    if (!connection.isOpen()) {
      connect();
    } else if (remainingCount-- == 0) {
      connection.close();
      isFinished = true;
    } else {
      transaction = workload.generateTransaction();
      transaction.description = description + ", from " + loop.readMicros() + " us";
      transaction.session = connection;
      transaction.mayBeInterrupted = interrupts;
      history.add(transaction);
      unsentOperations.clear();
      unsentOperations.addAll(transaction.plan);
      sendBatch();
    }
  }

  private void sendBatch() {
    List<Operation> batch = new ArrayList<>(List.of(unsentOperations.remove()));
    boolean isPipelined = !transaction.isExplicit() || loop.drawBoolean(pipelineProbability);
    // With an undone write and lost replies, the log would not show whether any write remained.
    boolean undoesWrites =
        transaction.plan.contains(Operation.ROLLBACK_TO_SAVEPOINT)
            || transaction.steps.stream().anyMatch(Step::isError);
    while (isPipelined && unsentOperations.size() > (undoesWrites ? 1 : 0)) {
      batch.add(unsentOperations.remove());
    }
    CompletableFuture<Response> response;
    if (protocol == Protocol.SIMPLE) {
      connection.addMessage(
          'Q', batch.stream().map(Operation::formatWithLiterals).collect(joining("; ")));
      batch.forEach(this::addCopyData);
      response = connection.flush();
    } else {
      for (Operation operation : batch) {
        connection.addExecution(
            operation.sql(), operation.parameters(), protocol == Protocol.PREPARED);
        addCopyData(operation);
      }
      response = connection.sendSync();
    }
    int startLsn = cluster.log.size();
    await(response, result -> handleResponse(batch, startLsn, result));
    if (interrupts && loop.drawBoolean(0.1)) {
      loop.runAfter(
          loop.random.nextInt(2_000),
          loop.drawBoolean(0.7) ? connection::cancel : connection::close);
    }
  }

  /** The server discards these messages if the statement does not read them. */
  private void addCopyData(Operation operation) {
    if (operation.copyData() != null) {
      connection.addMessage('d', (Object) operation.copyData().getBytes(StandardCharsets.UTF_8));
      connection.addMessage('c');
    }
  }

  private void handleResponse(List<Operation> batch, int startLsn, Response response) {
    List<Reply> replies = response.replies();
    boolean isUnknown = response.status() == ClientConnection.CLOSED;
    for (int index = 0; index < replies.size(); index++) {
      Reply reply = replies.get(index);
      // The commit of an implicit transaction can fail after the last statement's reply.
      Operation operation = index < batch.size() ? batch.get(index) : Operation.COMMIT;
      boolean isInDoubt = reply.text().equals("E(08007)");
      isUnknown |= isInDoubt;
      transaction.steps.add(
          new Step(operation, isInDoubt ? null : reply.text(), startLsn, reply.lsn()));
    }
    List<Operation> skipped = batch.subList(Math.min(replies.size(), batch.size()), batch.size());
    if (isUnknown) {
      skipped.forEach(operation ->
          transaction.steps.add(new Step(operation, null, startLsn, cluster.log.size())));
      finishTransaction(unsentOperations.isEmpty() ? Outcome.UNKNOWN : Outcome.ABORTED, response);
    } else if (response.status() == 'I') {
      Step last = transaction.steps.getLast();
      boolean isAborted = last.isError() || last.operation().kind() == Kind.ROLLBACK;
      finishTransaction(isAborted ? Outcome.ABORTED : Outcome.COMMITTED, response);
    } else {
      skipped.reversed().forEach(unsentOperations::addFirst);
      if (response.status() == 'E') {
        planRecovery();
      }
      // An idle transaction takes its deferred locks after a second.
      loop.runAfter(
          loop.drawBoolean(0.01) ? 999_000 + loop.drawMicros(100_000) : loop.drawMicros(2_000),
          this::sendBatch);
    }
  }

  /** The last statement may be the only one with a marker, so its failure ends the transaction. */
  private void planRecovery() {
    boolean hasSavepoint =
        transaction.steps.stream()
            .anyMatch(step -> step.operation().kind() == Kind.SAVEPOINT && !step.isError());
    if (hasSavepoint && unsentOperations.size() > 1 && transaction.steps.size() < 20) {
      unsentOperations.addFirst(Operation.ROLLBACK_TO_SAVEPOINT);
      // The error or the rollback may close the cursor.
      unsentOperations.removeIf(operation -> operation.kind() == Kind.FETCH);
    } else {
      unsentOperations.clear();
      unsentOperations.add(Operation.ROLLBACK);
    }
  }

  private void finishTransaction(Outcome outcome, Response response) {
    if (response.status() != 'I' && response.status() != ClientConnection.CLOSED) {
      throw new AssertionError("the block stays open after 08007: " + transaction);
    }
    transaction.outcome = outcome;
    transaction.description += " to " + loop.readMicros() + " us";
    boolean isUnavailable =
        transaction.steps.stream().anyMatch(step -> "E(57P03)".equals(step.reply()));
    loop.runAfter(isUnavailable ? 500_000 : loop.drawMicros(5_000), this::startTransaction);
  }

  /** The handler runs as a task, so that its exception fails the simulation. */
  private void await(CompletableFuture<Response> response, Consumer<Response> handler) {
    var _ = response.thenAccept(result -> loop.execute(() -> handler.accept(result)));
  }

  @Override
  public String toString() {
    return isFinished
        ? "finished"
        : transaction
            + "\n    planned: "
            + transaction.plan.stream().map(Operation::formatWithLiterals).toList();
  }
}
