package dev.quorate.server.forward;

import static dev.quorate.server.forward.ForwardingCodec.readString;
import static dev.quorate.server.forward.ForwardingCodec.writeString;

import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.runtime.SequenceValues;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's state and its copy on the coordinator equal. Each end has a synchronizer, and
 * sends what has changed since it last sent or received it. Only one end works at a time, so
 * changes never cross.
 */
final class StateSynchronizer {
  /** What {@link #writeChanges} wrote. A null component has not changed. */
  record Changes(
      @Nullable SessionSettings settings,
      @Nullable SequenceValues sequences,
      @Nullable Set<String> cursorNames,
      boolean hasIrreversibleEffect) {}

  private static final int SETTINGS_CHANGED = 1;
  private static final int SEQUENCES_CHANGED = 2;

  /** This flag has no body, so a version that does not know it ignores it. */
  private static final int IRREVERSIBLE_EFFECT = 4;

  private final SessionState state;
  private SessionSettings sharedSettings;
  private SequenceValues sharedSequences = SequenceValues.EMPTY;
  private Set<String> sharedCursorNames = Set.of();

  /** Starts from the state that {@link #writeIdentity} describes. */
  StateSynchronizer(SessionState state) {
    this.state = state;
    sharedSettings = state.getSessionSettings();
  }

  /** Creates the coordinator's copy from what {@link #writeIdentity} wrote. */
  static StateSynchronizer readIdentity(ByteBuf input) {
    int databaseOid = readDatabaseOid(input);
    int processId = input.readInt();
    String user = readString(input);
    List<Map<String, String>> maps = readMaps(input);
    InetSocketAddress clientAddress = SettingsCodec.removeClientAddress(maps);
    SessionState state =
        new SessionState(databaseOid, processId, SettingsCodec.fromMaps(user, maps));
    state.setClientAddress(clientAddress);
    return new StateSynchronizer(state);
  }

  /** The default database is sent by name, as at cluster version 3, and any other by its OID. */
  private static int readDatabaseOid(ByteBuf input) {
    String text = readString(input);
    return text.equals(DatabaseDefinition.DEFAULT_NAME)
        ? DatabaseDefinition.DEFAULT_OID
        : Integer.parseInt(text);
  }

  SessionState getState() {
    return state;
  }

  /** Returns the settings that both ends had at the last exchange. */
  SessionSettings getSharedSettings() {
    return sharedSettings;
  }

  void writeIdentity(ByteBuf output) {
    int databaseOid = state.getDatabaseOid();
    writeString(
        output,
        databaseOid == DatabaseDefinition.DEFAULT_OID
            ? DatabaseDefinition.DEFAULT_NAME
            : Integer.toString(databaseOid));
    writeString(output.writeInt(state.getProcessId()), getUser());
    sharedSettings = state.getSessionSettings();
    writeMaps(
        output,
        SettingsCodec.addClientAddress(
            SettingsCodec.toMaps(sharedSettings), state.getClientAddress()));
  }

  boolean hasChanges() {
    return hasNewSettings() || hasNewSequences();
  }

  /**
   * Writes what a statement may change: the settings, the values of currval, and the names of
   * declared cursors.
   */
  void writeChanges(ByteBuf output) {
    Set<String> cursorNames = state.getDeclaredCursorNames();
    boolean hasNewCursorNames = !cursorNames.equals(sharedCursorNames);
    boolean hasNewSettings = hasNewCursorNames || hasNewSettings();
    boolean hasNewSequences = hasNewSequences();
    output.writeByte(
        (hasNewSettings ? SETTINGS_CHANGED : 0)
            | (hasNewSequences ? SEQUENCES_CHANGED : 0)
            | (state.hasIrreversibleEffect() ? IRREVERSIBLE_EFFECT : 0));
    if (hasNewSettings) {
      sharedSettings = state.getSessionSettings();
      sharedCursorNames = cursorNames;
      List<Map<String, String>> maps = SettingsCodec.toMaps(sharedSettings);
      writeMaps(output, hasNewCursorNames ? SettingsCodec.addCursorNames(maps, cursorNames) : maps);
    }
    if (hasNewSequences) {
      sharedSequences = state.getSequenceValues();
      ForwardingCodec.writeLongs(output, sharedSequences.toArray());
    }
  }

  /** Replaces {@link #writeChanges} while a worker may be changing the state. */
  static void writeNoChanges(ByteBuf output) {
    output.writeByte(0);
  }

  Changes readChanges(ByteBuf input) {
    int flags = input.readByte();
    List<Map<String, String>> maps = (flags & SETTINGS_CHANGED) != 0 ? readMaps(input) : null;
    Set<String> cursorNames = maps == null ? null : SettingsCodec.removeCursorNames(maps);
    return new Changes(
        maps == null ? null : decodeSettings(maps),
        (flags & SEQUENCES_CHANGED) != 0
            ? SequenceValues.fromArray(ForwardingCodec.readLongs(input))
            : null,
        cursorNames,
        (flags & IRREVERSIBLE_EFFECT) != 0);
  }

  void applyChanges(Changes changes) {
    if (changes.settings() != null) {
      sharedSettings = changes.settings();
      state.setSessionSettings(sharedSettings);
    }
    if (changes.sequences() != null) {
      sharedSequences = changes.sequences();
      state.setSequenceValues(sharedSequences);
    }
    if (changes.cursorNames() != null) {
      sharedCursorNames = changes.cursorNames();
      state.setDeclaredCursorNames(sharedCursorNames);
    }
    if (changes.hasIrreversibleEffect()) {
      state.markIrreversibleEffect();
    }
  }

  /** Writes what only the session's node changes: the transaction's modes and timestamps. */
  void writeModes(ByteBuf output, boolean isFirstRequest) {
    if (isFirstRequest) {
      output.writeLong(state.getTransactionTimestamp());
      writeString(output, state.getIsolationName());
    }
    output.writeBoolean(state.isReadOnly()).writeBoolean(state.isInTransactionBlock());
    output.writeLong(state.getStatementTimestamp());
  }

  void readModes(ByteBuf input, boolean isFirstRequest) {
    if (isFirstRequest) {
      state.beginTransaction(input.readLong());
    }
    String isolationName = isFirstRequest ? readString(input) : state.getIsolationName();
    state.setTransactionModes(isolationName, input.readBoolean(), input.readBoolean());
    state.setStatementTimestamp(input.readLong());
  }

  private boolean hasNewSettings() {
    return !state.getSessionSettings().equals(sharedSettings);
  }

  private boolean hasNewSequences() {
    return !state.getSequenceValues().equals(sharedSequences);
  }

  private String getUser() {
    return state.getSettings().getEnvironment().authenticatedUser().name();
  }

  static void writeSettings(ByteBuf output, SessionSettings settings) {
    writeMaps(output, SettingsCodec.toMaps(settings));
  }

  private static void writeMaps(ByteBuf output, List<Map<String, String>> maps) {
    output.writeByte(maps.size());
    for (Map<String, String> map : maps) {
      output.writeInt(map.size());
      map.forEach((name, value) -> {
        writeString(output, name);
        writeString(output, value);
      });
    }
  }

  SessionSettings readSettings(ByteBuf input) {
    return decodeSettings(readMaps(input));
  }

  private SessionSettings decodeSettings(List<Map<String, String>> maps) {
    return SettingsCodec.fromMaps(getUser(), maps).shareComponents(sharedSettings);
  }

  private static List<Map<String, String>> readMaps(ByteBuf input) {
    List<Map<String, String>> maps = new ArrayList<>();
    for (int mapCount = input.readByte(); mapCount > 0; mapCount--) {
      Map<String, String> map = new HashMap<>();
      for (int entryCount = input.readInt(); entryCount > 0; entryCount--) {
        map.put(readString(input), readString(input));
      }
      maps.add(map);
    }
    return maps;
  }
}
