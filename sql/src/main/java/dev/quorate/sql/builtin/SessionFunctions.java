package dev.quorate.sql.builtin;

import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Session information, settings and {@code pg_sleep}. */
public final class SessionFunctions implements Extension {
  private static final long INTERRUPT_POLL_NANOS = Duration.ofMillis(5).toNanos();

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    defineAccessor(
        builder,
        "version() text",
        context ->
            "PostgreSQL "
                + context.getSession().getSettings().get("server_version")
                + " on the JVM, 64-bit");
    for (String name : List.of("current_user", "current_role", "user")) {
      defineAccessor(builder, name + "() name", context -> context.getCurrentRole().name());
    }
    defineAccessor(
        builder, "session_user() name", context -> context.getSecurity().getSessionRole().name());
    for (String name : List.of("current_database", "current_catalog")) {
      defineAccessor(
          builder, name + "() name", context -> context.getCatalog().getDatabase().name());
    }
    defineAccessor(
        builder,
        "current_schema() name",
        context -> getSchemaNames(context, false).stream().findFirst().orElse(null));
    builder
        .define("current_schemas(bool) name[]")
        .markStable()
        .asUnary((context, includeImplicit) ->
            ArrayValue.of(
                getSchemaNames(ExecutionContext.from(context), (Boolean) includeImplicit)));
    defineAccessor(
        builder, "pg_backend_pid() int4", context -> (long) context.getSession().getProcessId());
    defineAccessor(builder, "pg_is_in_recovery() bool", _ -> false);
    defineAccessor(
        builder, "current_query() text", context -> context.getSession().findClientText());
    defineClientAccessor(
        builder,
        "inet_client_addr() inet",
        client ->
            Types.INET.parseText(
                client.getAddress().getHostAddress().replaceFirst("%.*", ""), TypeContext.DEFAULT));
    defineClientAccessor(builder, "inet_client_port() int4", client -> (long) client.getPort());
    defineAccessor(
        builder,
        "pg_client_encoding() name",
        context -> context.getSession().getSettings().get("client_encoding"));
    builder
        .define("current_setting(text) text")
        .markStable()
        .asUnary((context, name) -> getSetting(context, (String) name, false));
    builder
        .define("current_setting(text, bool) text")
        .markStable()
        .asBinary((context, name, isMissingAllowed) ->
            getSetting(context, (String) name, (Boolean) isMissingAllowed));
    builder
        .define("set_config(text, text, bool) text")
        .markVolatile()
        .addEffects(Effect.CHANGES_SETTINGS)
        .acceptNulls()
        .asNary(SessionFunctions::setConfig);
    builder
        .define("pg_sleep(float8) void")
        .markVolatile()
        .asUnary((context, seconds) -> sleep(context, (Double) seconds));
  }

  private static void defineAccessor(
      FunctionRegistry.Builder builder,
      String declaration,
      Function<ExecutionContext, @Nullable Object> accessor) {
    builder
        .define(declaration)
        .markStable()
        .asNary((context, _) -> accessor.apply(ExecutionContext.from(context)));
  }

  private static void defineClientAccessor(
      FunctionRegistry.Builder builder,
      String declaration,
      Function<InetSocketAddress, Object> accessor) {
    defineAccessor(
        builder,
        declaration,
        context -> {
          InetSocketAddress client = context.getSession().getClientAddress();
          return client == null ? null : accessor.apply(client);
        });
  }

  private static List<String> getSchemaNames(ExecutionContext context, boolean includeImplicit) {
    List<Schema> schemas = context.createResolver().getPathSchemas(includeImplicit);
    List<String> searchPath = context.getSession().getSettings().getEnvironment().searchPath();
    // New tables go to the temporary schema if it is first, even before it exists.
    if (!searchPath.isEmpty()
        && TemporaryObjects.isSchemaName(searchPath.getFirst())
        && schemas.stream().noneMatch(Schema::isTemporary)) {
      schemas.add(
          includeImplicit && !searchPath.contains("pg_catalog") ? 1 : 0, TemporaryObjects.SCHEMA);
    }
    return schemas.stream().map(Schema::name).toList();
  }

  private static @Nullable String getSetting(
      FunctionContext functionContext, String name, boolean isMissingAllowed) {
    ExecutionContext context = ExecutionContext.from(functionContext);
    if (name.equalsIgnoreCase("is_superuser")) {
      return context.getCurrentRole().superuser() ? "on" : "off";
    }
    String value = context.getSession().findSetting(name);
    if (value == null && !isMissingAllowed) {
      throw Settings.createUnknownNameError(name);
    }
    return value;
  }

  private static String setConfig(FunctionContext functionContext, Object[] arguments) {
    if (!(arguments[0] instanceof String name)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    ExecutionContext context = ExecutionContext.from(functionContext);
    context.getSecurity().requireSettable(name);
    SessionState session = context.getSession();
    boolean isLocal = arguments[2] instanceof Boolean flag && flag;
    session.setSessionSettings(
        session.getSessionSettings().set(name, (String) arguments[1], isLocal));
    session.getSettings().requireSupported(context.getCatalog());
    context.getSecurity().applyRoleSettings();
    context.getTransaction().setLockTimeout(session.getSettings().getLockTimeoutMillis());
    session.getActiveStatements().prepareForLockTimeout(context);
    return session.getSettings().get(name);
  }

  private static String sleep(FunctionContext context, double seconds) {
    ExecutionContext.from(context).requireBlocking();
    long durationNanos = (long) (seconds * 1e9);
    long startNanos = System.nanoTime();
    for (long elapsedNanos = 0;
        elapsedNanos < durationNanos;
        elapsedNanos = System.nanoTime() - startNanos) {
      LockSupport.parkNanos(Math.min(durationNanos - elapsedNanos, INTERRUPT_POLL_NANOS));
      context.chargeWork(1);
    }
    return "";
  }
}
