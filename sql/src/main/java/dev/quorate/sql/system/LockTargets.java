package dev.quorate.sql.system;

import dev.quorate.sql.builtin.AdvisoryLocks;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ReservedKeys;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Translates locked keys into the names and values of one catalog, for monitoring. */
public final class LockTargets {
  /** What a key locks. Each name is that of PostgreSQL's lock type where there is one. */
  public enum Type {
    TUPLE,
    RELATION,
    ADVISORY,
    IDEMPOTENCY_KEY,
    /** The schema as a whole, a catalog object or a sequence's state. */
    OBJECT;

    public static Type of(byte[] key) {
      if (KeySpace.DATA.contains(key)) {
        return TUPLE;
      }
      if (KeySpace.ADVISORY_LOCK.contains(key)) {
        return ADVISORY;
      }
      if (KeySpace.IDEMPOTENCY.contains(key)) {
        return IDEMPOTENCY_KEY;
      }
      return ReservedKeys.findLockedTableId(key) != 0 ? RELATION : OBJECT;
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * A described key.
   *
   * @param relation null if the key has none, or if the catalog does not have it
   * @param index set for the entry of a secondary index
   */
  public record Target(
      Type type, @Nullable Relation relation, @Nullable Index index, @Nullable String keyText) {}

  private record Storage(Table table, @Nullable Index index, TableLayout layout, KeyCodec codec) {}

  private final ExecutionContext context;
  private final Map<Integer, Storage> storagesById = new HashMap<>();

  public LockTargets(ExecutionContext context) {
    this.context = context;
    for (Table table : context.getCatalog().list(Table.class)) {
      TableLayout layout = new TableLayout(table);
      storagesById.put(table.storageId(), new Storage(table, null, layout, layout.getKeyCodec()));
      for (Index index : table.indexes()) {
        storagesById.put(
            index.storageId(),
            new Storage(table, index, layout, TableLayout.createKeyCodec(index)));
      }
    }
  }

  public Target describeKey(byte[] key) {
    Type type = Type.of(key);
    return switch (type) {
      case TUPLE -> describeTuple(key);
      case RELATION -> {
        int oid = (int) ReservedKeys.findLockedTableId(key);
        yield new Target(type, context.getCatalog().find(Relation.class, oid), null, null);
      }
      case ADVISORY -> new Target(type, null, null, AdvisoryLocks.formatKey(key));
      case IDEMPOTENCY_KEY, OBJECT -> new Target(type, null, null, null);
    };
  }

  private Target describeTuple(byte[] key) {
    Storage storage = storagesById.get(KeySpace.getId(key));
    if (storage == null) {
      return new Target(Type.TUPLE, null, null, null);
    }
    Index index = storage.index();
    Index secondaryIndex = index == null || index.isPrimary() ? null : index;
    if (key.length == KeySpace.PREFIX_LENGTH) {
      // The key was too long to be listed.
      return new Target(Type.TUPLE, storage.table(), secondaryIndex, null);
    }
    Object[] values = storage.codec().decode(key);
    if (index == null) {
      return new Target(Type.TUPLE, storage.table(), null, "(row ID)=(" + values[0] + ")");
    }
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner texts = new StringJoiner(", ", "(", ")");
    for (int partIndex = 0; partIndex < values.length; partIndex++) {
      Index.Key part = index.keys().get(partIndex);
      names.add(
          part.expression() == null
              ? storage.table().columns().get(part.position()).name()
              : part.expression());
      boolean isDecodable = KeyCodec.isDecodable(part.type());
      Object value =
          isDecodable || !index.isPrimary()
              ? values[partIndex]
              : readColumn(storage, key, part.position());
      texts.add(
          value != null ? part.type().formatText(value, context) : isDecodable ? "null" : "?");
    }
    return new Target(Type.TUPLE, storage.table(), secondaryIndex, names + "=" + texts);
  }

  /** Reads a value that its key does not retain. Returns null if the row is not committed. */
  private @Nullable Object readColumn(Storage storage, byte[] rowKey, int position) {
    byte[] row = context.getReader().getWithoutValidation(rowKey);
    return row == null ? null : storage.layout().getRowCodec().decodeColumn(row, position);
  }
}
