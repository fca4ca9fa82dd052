package dev.quorate.server.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.server.execution.Request.Parameters;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives the literals and text parameters of a portal the time zone and DateStyle of its Bind. They
 * are read when the portal starts, so they get ISO text with offsets if those have changed by then.
 * Parameters likewise keep the characters that they had in the encoding of Bind.
 */
final class BoundTimeZone {
  private static final String TIME_ZONE = "TimeZone";

  private final Session session;
  private final StatementDispatcher dispatcher;

  BoundTimeZone(Session session, StatementDispatcher dispatcher) {
    this.session = session;
    this.dispatcher = dispatcher;
  }

  /** Precedes the start of {@code portal}. No statement may be running. */
  CompletableFuture<?> resolveValues(Portal portal) {
    Settings bound = portal.boundSettings;
    SessionSettings current = session.state.getSessionSettings();
    if (bound == null
        || (hasSameDateInput(bound, current.current())
            && bound.getClientEncoding() == current.current().getClientEncoding())
        || !requireNonNull(portal.prepared.getStatement()).isDataStatement()) {
      return Steps.DONE;
    }
    session.state.setSessionSettings(
        current
            .set(TIME_ZONE, bound.get(TIME_ZONE), true)
            .set(Settings.DATE_STYLE, "ISO, " + bound.getDateStyle().order(), true)
            .set(DataStatements.SEARCH_PATH, bound.get(DataStatements.SEARCH_PATH), true));
    return Steps.DONE
        .thenCompose(_ -> dispatcher.analyze(portal.prepared))
        .thenCompose(analyzed -> {
          portal.prepared = analyzed;
          return findTypes(requireNonNull(analyzed.getDescription()).parameterTypeOids());
        })
        .thenAccept(types ->
            portal.parameters =
                addOffsets(
                    convertEncoding(portal.parameters, types, bound.getClientEncoding()), types))
        .whenComplete((_, _) -> session.state.setSessionSettings(current));
  }

  /** An entry is null for a type that is not committed. */
  private CompletableFuture<List<@Nullable DataType>> findTypes(int[] typeOids) {
    List<@Nullable DataType> builtInTypes = mapTypes(typeOids, Types::findByOid);
    if (!builtInTypes.contains(null)) {
      return CompletableFuture.completedFuture(builtInTypes);
    }
    ExecutionServices services = session.services.execution();
    return services.readCurrentData(
        session.eventLoop,
        reader ->
            mapTypes(
                typeOids,
                services.engine().createContext(session.state, reader).getCatalog()::findType));
  }

  private static List<@Nullable DataType> mapTypes(
      int[] typeOids, IntFunction<@Nullable DataType> finder) {
    List<@Nullable DataType> types = new ArrayList<>();
    for (int oid : typeOids) {
      types.add(finder.apply(oid));
    }
    return types;
  }

  /** Returns {@code parameters}, which are in {@code source}, in the session's encoding. */
  private Parameters convertEncoding(
      Parameters parameters, List<@Nullable DataType> types, Encoding source) {
    Encoding target = session.state.getClientEncoding();
    if (source == target) {
      return parameters;
    }
    TypeContext sourceContext = session.state.withClientEncoding(source);
    var values = parameters.values().clone();
    for (int index = 0; index < Math.min(values.length, types.size()); index++) {
      DataType type = types.get(index);
      if (values[index] == null) {
        continue;
      }
      if (!parameters.formats().isBinary(index)) {
        values[index] = target.encode(source.decode(ByteBuffer.wrap(values[index])));
      } else if (type == null) {
        throw SqlException.unsupported(
            "a change of client_encoding after the Bind of a binary value of an uncommitted type");
      } else {
        values[index] =
            type.encodeValue(
                type.decodeValue(values[index], true, sourceContext), true, session.state);
      }
    }
    return new Parameters(parameters.formats(), values);
  }

  private Parameters addOffsets(Parameters parameters, List<@Nullable DataType> types) {
    var values = parameters.values().clone();
    for (int index = 0; index < Math.min(values.length, types.size()); index++) {
      DataType type = types.get(index);
      byte[] text = parameters.formats().isBinary(index) ? null : values[index];
      if (text != null
          && type != null
          && type.contains(part -> part.getCategory() == TypeCategory.DATETIME)
          // The session cannot resolve the name in a field of such a type.
          && !type.contains(Types::isOidAlias)) {
        Object value = type.decodeValue(text, false, session.state);
        values[index] = type.encodeValue(value, false, session.state);
      }
    }
    return new Parameters(parameters.formats(), values);
  }

  static boolean hasSameDateInput(Settings first, Settings second) {
    return Objects.equals(first.getEnvironment().timeZone(), second.getEnvironment().timeZone())
        && first.getDateStyle().order() == second.getDateStyle().order();
  }
}
