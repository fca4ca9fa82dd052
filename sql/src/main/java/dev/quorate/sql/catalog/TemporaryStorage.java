package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored claims of sessions on the storage of their temporary objects. A session's definitions
 * die with it, so these are what lets its node free the storage afterwards. An ID is never reused,
 * so a claim that was seen while its process ID had no session can be freed at any later time.
 */
public final class TemporaryStorage {
  /**
   * The session {@code processId} owns the key range or sequence state {@code id}, or uses that
   * object.
   */
  public record Claim(int processId, int id) {
    private byte[] toKey() {
      return ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + Integer.BYTES)
          .put(KeySpace.TEMPORARY_STORAGE.getPrefix(processId))
          .putInt(id)
          .array();
    }
  }

  /** How a temporary table uses a permanent object. */
  public enum Use {
    COLUMN_TYPE(3),
    /** Its name, or one of its labels, is in the text of an expression. */
    EXPRESSION(4);

    private final byte kind;

    Use(int kind) {
      this.kind = (byte) kind;
    }

    private static @Nullable Use find(byte kind) {
      return Arrays.stream(values()).filter(use -> use.kind == kind).findFirst().orElse(null);
    }
  }

  // The stored values.
  private static final byte[] KEY_RANGE = {0};
  private static final byte[] SEQUENCE = {1};

  /** A key range that a loader writes, so that a scan may not see its keys yet. */
  private static final byte[] LOADED_KEY_RANGE = {2};

  /** Frequent range deletions slow every read of the row store, so small tables avoid them. */
  private static final int MAX_DELETED_KEY_COUNT = 1_000;

  private TemporaryStorage() {}

  /** Returns the claims of the process IDs in [{@code fromProcessId}, {@code toProcessId}). */
  public static List<Claim> listClaims(
      Transaction transaction, int fromProcessId, int toProcessId) {
    return List.copyOf(readKinds(transaction, fromProcessId, toProcessId).keySet());
  }

  private static Map<Claim, Byte> readKinds(
      Transaction transaction, int fromProcessId, int toProcessId) {
    Map<Claim, Byte> claims = new LinkedHashMap<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.TEMPORARY_STORAGE.getPrefix(fromProcessId),
            KeySpace.TEMPORARY_STORAGE.getPrefix(toProcessId),
            false)) {
      while (cursor.next()) {
        byte[] key = cursor.getKey();
        claims.put(
            new Claim(KeySpace.getId(key), ByteBuffer.wrap(key).getInt(KeySpace.PREFIX_LENGTH)),
            cursor.getValue()[0]);
      }
    }
    return claims;
  }

  /** Claims a key range before a loader fills it. */
  public static void claimForLoading(Transaction transaction, Claim claim) {
    transaction.put(claim.toKey(), LOADED_KEY_RANGE, ColumnMasks.ALL);
  }

  /** Frees the keys of the temporary {@code storageId} at commit. */
  public static void discardKeys(Transaction transaction, int storageId) {
    byte[] from = KeySpace.DATA.getPrefix(storageId);
    byte[] to = KeySpace.DATA.getPrefix(storageId + 1);
    List<byte[]> keys = new ArrayList<>();
    transaction.exposeWrites();
    try (KeyCursor cursor = transaction.scanWithoutValidation(from, to, false)) {
      while (keys.size() <= MAX_DELETED_KEY_COUNT && cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
    if (keys.size() > MAX_DELETED_KEY_COUNT) {
      transaction.discardRange(from, to);
    } else {
      keys.forEach(transaction::delete);
    }
  }

  /** Deletes {@code claim} and frees its storage; returns false if there is no such claim. */
  public static boolean free(Transaction transaction, Claim claim) {
    byte[] kind = transaction.getForUpdate(claim.toKey(), LockMode.EXCLUSIVE, ColumnMasks.ALL);
    if (kind == null) {
      return false;
    }
    if (kind[0] == SEQUENCE[0]) {
      transaction.dropSequence(claim.id());
    } else if (kind[0] == KEY_RANGE[0]) {
      discardKeys(transaction, claim.id());
    } else if (kind[0] == LOADED_KEY_RANGE[0]) {
      transaction.discardRange(
          KeySpace.DATA.getPrefix(claim.id()), KeySpace.DATA.getPrefix(claim.id() + 1));
    }
    transaction.delete(claim.toKey());
    return true;
  }

  /**
   * Claims the storage of the temporary objects of {@code catalog}, and frees the session's rest.
   */
  public static void updateClaims(Transaction transaction, int processId, Catalog catalog) {
    Map<Integer, byte[]> kindsById = listStorageKinds(catalog);
    readKinds(transaction, processId, processId + 1)
        .forEach((claim, kind) -> {
          if (Use.find(kind) == null && kindsById.remove(claim.id()) == null) {
            free(transaction, claim);
          }
        });
    kindsById.forEach(
        (id, kind) -> transaction.put(new Claim(processId, id).toKey(), kind, ColumnMasks.ALL));
  }

  /**
   * Returns whether the running statement's snapshot lacks storage of the temporary objects of
   * {@code catalog}. Claims are freed in the order of their IDs, so it reads only the first.
   */
  public static boolean isFreed(Transaction transaction, int processId, Catalog catalog) {
    Set<Integer> ids = listStorageKinds(catalog).keySet();
    return !ids.isEmpty()
        && transaction.get(new Claim(processId, Collections.min(ids)).toKey(), ColumnMasks.NONE)
            == null;
  }

  private static Map<Integer, byte[]> listStorageKinds(Catalog catalog) {
    Map<Integer, byte[]> kindsById = new HashMap<>();
    for (Relation relation : catalog.listTemporaryRelations()) {
      if (relation instanceof Table table) {
        table.getStorageIds().forEach(id -> kindsById.put(id, KEY_RANGE));
        // The source of row IDs.
        kindsById.put(table.oid(), SEQUENCE);
      } else {
        kindsById.put(((Sequence) relation).storageId(), SEQUENCE);
      }
    }
    return kindsById;
  }

  /**
   * Replaces the claims of a session on permanent objects, and returns the IDs of the new ones. It
   * needs {@link ClusterVersion#V3}.
   */
  public static Set<Integer> updateUses(
      Transaction transaction, Catalog catalog, int processId, Map<Integer, Use> usesByOid) {
    Map<Integer, Use> added = new TreeMap<>(usesByOid);
    readKinds(transaction, processId, processId + 1)
        .forEach((claim, kind) -> {
          if (Use.find(kind) != null && !added.remove(claim.id(), Use.find(kind))) {
            free(transaction, claim);
          }
        });
    added.forEach((oid, use) -> {
      byte[] key = KeySpace.CATALOG.getPrefix(oid);
      byte[] resolvedRecord = transaction.get(key, ColumnMasks.NONE);
      if (!Arrays.equals(
          resolvedRecord, transaction.getForUpdate(key, LockMode.KEY_SHARE, ColumnMasks.ALL))) {
        // This reruns the statement, whose names were resolved before the change.
        transaction.refreshSnapshot();
      }
      transaction.put(new Claim(processId, oid).toKey(), encodeUse(use, catalog), ColumnMasks.ALL);
    });
    return added.keySet();
  }

  private static byte[] encodeUse(Use use, Catalog catalog) {
    return catalog.getClusterVersion().isAtLeast(ClusterVersion.V5)
        ? ByteBuffer.allocate(1 + Integer.BYTES)
            .put(use.kind)
            .putInt(catalog.getDatabaseOid())
            .array()
        : new byte[] {use.kind};
  }

  /** Returns whether the use {@code claim} is known to be from another database that exists. */
  public static boolean isFromOtherDatabase(Transaction transaction, Catalog catalog, Claim claim) {
    byte[] value = transaction.getForUpdate(claim.toKey(), LockMode.EXCLUSIVE, ColumnMasks.ALL);
    if (value == null || value.length == 1) {
      return false;
    }
    int databaseOid = ByteBuffer.wrap(value).getInt(1);
    return databaseOid != catalog.getDatabaseOid()
        && catalog.find(DatabaseDefinition.class, databaseOid) != null;
  }

  /** Returns whether the newest commit lacks the object {@code oid}. The snapshot does not move. */
  public static boolean isDropped(Transaction transaction, int oid) {
    return transaction.readLaterSchema(
        () -> CatalogStore.readValue(transaction, KeySpace.CATALOG, oid) == null);
  }

  /**
   * Waits for uncommitted claims on {@code oid}, and returns the processes with such {@code uses}.
   */
  public static List<Integer> lockAndListUsers(Transaction transaction, int oid, Set<Use> uses) {
    transaction.getForUpdate(KeySpace.CATALOG.getPrefix(oid), LockMode.EXCLUSIVE, ColumnMasks.ALL);
    transaction.refreshSnapshot();
    return readKinds(transaction, 0, Integer.MAX_VALUE).entrySet().stream()
        .filter(entry -> entry.getKey().id() == oid && uses.contains(Use.find(entry.getValue())))
        .map(entry -> entry.getKey().processId())
        .toList();
  }
}
