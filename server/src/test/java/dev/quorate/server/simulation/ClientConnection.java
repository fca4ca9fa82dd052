package dev.quorate.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.session.WireMessages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A client's connection to a simulated node, with one batch of statements in flight at a time. */
public final class ClientConnection {
  /**
   * The rows and the command tag or error of one statement, and the commit LSN when it was sent.
   */
  public record Reply(String text, int lsn) {}

  /** The replies to a batch, and the status of ReadyForQuery or {@link #CLOSED}. */
  public record Response(List<Reply> replies, char status) {}

  public static final char CLOSED = 'X';

  /** The helpers of a parallel query are real threads. */
  public static final String DISABLE_PARALLELISM = "SET max_parallel_workers_per_gather = 0";

  private final SimulatedCluster cluster;
  private final SimulatedEventLoop.OrderedQueue network;
  private final SimulatedChannel channel;
  private final Runnable canceler;
  private final ByteBuf input = Unpooled.buffer();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Map<String, String> statementNames = new HashMap<>();
  private final List<Reply> replies = new ArrayList<>();
  private final StringBuilder rows = new StringBuilder();
  private CompletableFuture<Response> response = new CompletableFuture<>();
  private String lastError = "";
  private int statementCount;
  private int keepAliveCount;
  private boolean hasLoggedIn;
  private boolean cancelsAtNextOutput;

  public ClientConnection(SimulatedCluster cluster, SimulatedNode node) {
    this(cluster, node, Map.of());
  }

  public ClientConnection(
      SimulatedCluster cluster, SimulatedNode node, Map<String, String> startupSettings) {
    this.cluster = cluster;
    network = cluster.loop.new OrderedQueue(200);
    channel = new SimulatedChannel(cluster.loop, this::handleOutput, () -> finishBatch(CLOSED));
    node.channels.add(channel);
    canceler = node.server.startSession(channel, startupSettings);
  }

  public boolean hasLoggedIn() {
    return hasLoggedIn;
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns the fields of the last ErrorResponse. */
  public String getLastError() {
    return lastError;
  }

  public void cancel() {
    canceler.run();
  }

  /** Requests a cancel as soon as the server writes anything. */
  public void cancelAtNextOutput() {
    cancelsAtNextOutput = true;
  }

  /** Delivers {@code sql} just after the cancel of {@link #cancelAtNextOutput}, with no latency. */
  public void sendQueryAfterCancel(String sql) {
    cluster.loop.runUntil("the cancel is requested", () -> !cancelsAtNextOutput);
    addMessage('Q', sql);
    byte[] bytes = output.toByteArray();
    output.reset();
    cluster.loop.execute(() -> channel.receive(bytes));
  }

  public int getKeepAliveCount() {
    return keepAliveCount;
  }

  public void close() {
    network.execute(channel::closeNow);
  }

  public CompletableFuture<Response> sendQuery(String sql) {
    addMessage('Q', sql);
    return flush();
  }

  /** Runs {@code sql} to its end, and returns the text of its last reply. */
  public String query(String sql) {
    return awaitLastReply(sendQuery(sql));
  }

  public String awaitLastReply(CompletableFuture<Response> pending) {
    cluster.loop.runUntil("a query is answered", pending::isDone);
    return pending.join().replies().getLast().text();
  }

  /** Queues Parse, unless the statement is prepared, and Bind and Execute. */
  public void addExecution(String sql, List<String> parameters, boolean isNamed) {
    addExecution(sql, parameters, isNamed, 0);
  }

  public void addExecution(String sql, List<String> parameters, boolean isNamed, int rowLimit) {
    String name = isNamed ? statementNames.get(sql) : null;
    if (name == null) {
      name = isNamed ? "s" + statementCount++ : "";
      addMessage('P', name, sql, (short) 0);
      if (isNamed) {
        statementNames.put(sql, name);
      }
    }
    List<Object> fields = new ArrayList<>(List.of("", name, (short) 0, (short) parameters.size()));
    for (String parameter : parameters) {
      fields.add(parameter.length());
      fields.add(parameter.getBytes(UTF_8));
    }
    fields.add((short) 0);
    addMessage('B', fields.toArray());
    addMessage('E', "", rowLimit);
  }

  public CompletableFuture<Response> sendSync() {
    addMessage('S');
    return flush();
  }

  /** The replies count toward the batch that the next {@link #sendSync} ends. */
  public void sendFlush() {
    addMessage('H');
    var _ = flush();
  }

  public void addMessage(char type, Object... fields) {
    output.write(type);
    WireMessages.writeBody(output, fields);
  }

  /** Leaves the last {@code byteCount} bytes for the next {@link #flush}. */
  public CompletableFuture<Response> flushExceptLast(int byteCount) {
    byte[] bytes = output.toByteArray();
    output.reset();
    output.write(bytes, 0, bytes.length - byteCount);
    CompletableFuture<Response> pending = flush();
    output.write(bytes, bytes.length - byteCount, byteCount);
    return pending;
  }

  public CompletableFuture<Response> flush() {
    byte[] bytes = output.toByteArray();
    output.reset();
    response = new CompletableFuture<>();
    network.execute(() -> channel.receive(bytes));
    if (!channel.isOpen()) {
      finishBatch(CLOSED);
    }
    return response;
  }

  private void handleOutput(byte[] bytes) {
    if (cancelsAtNextOutput) {
      cancelsAtNextOutput = false;
      cancel();
    }
    input.discardReadBytes().writeBytes(bytes);
    while (input.readableBytes() > Integer.BYTES
        && input.readableBytes() > input.getInt(input.readerIndex() + 1)) {
      char type = (char) input.readByte();
      byte[] body = new byte[input.readInt() - Integer.BYTES];
      input.readBytes(body);
      switch (type) {
        case 'D' -> rows.append(WireMessages.render(type, body)).append(' ');
        case 'C' -> addReply(rows + WireMessages.render(type, body));
        case 's' -> addReply(rows + "s");
        case 'S' -> {
          if (hasLoggedIn && WireMessages.render(type, body).startsWith("S(in_hot_standby")) {
            keepAliveCount++;
          }
        }
        case 'E' -> {
          // The error may have skipped a Parse.
          statementNames.clear();
          lastError = new String(body, UTF_8);
          addReply(WireMessages.render(type, body));
        }
        case 'Z' -> {
          if (hasLoggedIn) {
            finishBatch((char) body[0]);
          }
          hasLoggedIn = true;
        }
        default -> {}
      }
    }
  }

  private void addReply(String text) {
    replies.add(new Reply(text, cluster.log.size()));
    rows.setLength(0);
  }

  private void finishBatch(char status) {
    Response result = new Response(List.copyOf(replies), status);
    CompletableFuture<Response> pending = response;
    replies.clear();
    network.execute(() -> pending.complete(result));
  }
}
