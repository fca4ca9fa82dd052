package dev.quorate.sql.builtin;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.BinaryFunctions;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ReservedKeys;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * LISTEN, NOTIFY and their functions. A notification is a write of its transaction, so rollbacks,
 * reruns and replays treat it as they do a row.
 */
public final class Notifications implements Extension {
  public static final PlanEffects NOTIFY_EFFECTS =
      PlanEffects.of(Effect.WRITES_ROWS, Effect.WRITES_UNCOUNTED_ROWS);

  private static final int MAX_CHANNEL_BYTES = 63;
  private static final int MAX_PAYLOAD_BYTES = 7_999;

  /** The channels travel with the settings of a session. */
  private static final int MAX_CHANNEL_COUNT = 10_000;

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("pg_notify(text, text) void")
        .acceptNulls()
        .markReplayableVolatile()
        .addEffects(Effect.WRITES_ROWS, Effect.WRITES_UNCOUNTED_ROWS)
        .asNary((context, arguments) -> {
          sendNotification(
              ExecutionContext.from(context),
              Objects.toString(arguments[0], ""),
              Objects.toString(arguments[1], ""));
          return "";
        });
    builder
        .define("pg_listening_channels() text")
        .markStable()
        .asSetReturning((context, _) ->
            List.<Object>copyOf(
                    ExecutionContext.from(context).getSession().getSessionSettings().channels())
                .iterator());
  }

  public static CommandResult sendNotification(
      ExecutionContext context, String channel, String payload) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "NOTIFY");
    if (channel.isEmpty() || channel.getBytes(StandardCharsets.UTF_8).length > MAX_CHANNEL_BYTES) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          channel.isEmpty() ? "channel name cannot be empty" : "channel name too long");
    }
    if (payload.getBytes(StandardCharsets.UTF_8).length > MAX_PAYLOAD_BYTES) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "payload string too long");
    }
    context.requireWritable("NOTIFY");
    byte[] message =
        new Notification(
                context.getSession().getDatabaseOid(),
                context.getSession().getProcessId(),
                channel,
                payload)
            .encode();
    // The process ID keeps sessions off each other's locks, and duplicates get one key.
    context
        .getTransaction()
        .put(
            ReservedKeys.forMessage(BinaryFunctions.createDigest("SHA-256").digest(message)),
            message,
            ColumnMasks.ALL);
    return CommandResult.of("NOTIFY");
  }

  /**
   * The statement's snapshot follows every earlier commit, whose notifications the session
   * therefore does not get.
   */
  public static CommandResult listen(ExecutionContext context, String channel) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "LISTEN");
    SessionSettings settings = context.getSession().getSessionSettings();
    SortedSet<String> channels = new TreeSet<>(settings.channels());
    if (channels.add(channel)) {
      if (channels.size() > MAX_CHANNEL_COUNT) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a session can listen on at most " + MAX_CHANNEL_COUNT + " channels");
      }
      context.getSession().growSessionSettings(settings.withChannels(channels));
    }
    return CommandResult.of("LISTEN");
  }

  /** A null {@code channel} stands for all. */
  public static void unlisten(SessionState session, @Nullable String channel) {
    SortedSet<String> channels = new TreeSet<>(session.getSessionSettings().channels());
    if (channels.removeIf(name -> channel == null || name.equals(channel))) {
      session.setSessionSettings(session.getSessionSettings().withChannels(channels));
    }
  }
}
