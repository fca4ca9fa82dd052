package dev.quorate.sql.catalog;

import dev.quorate.sql.table.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored claims of sessions on the storage of their temporary objects. A session's definitions
 * die with it, so these are what lets its node free the storage afterwards. An ID is never reused,
 * so a claim that was seen while its process ID had no session can be freed at any later time.
 */
public final class TemporaryStorage {
  /**
   * The session {@code processId} owns the key range or sequence state {@code id}, or uses that
   * enum.
   */
  public record Claim(int processId, int id) {
    private byte[] toKey() {
      return ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + Integer.BYTES)
          .put(KeySpace.TEMPORARY_STORAGE.getPrefix(processId))
          .putInt(id)
          .array();
    }
  }

  // The stored values.
  private static final byte[] KEY_RANGE = {0};
  private static final byte[] SEQUENCE = {1};

  /** A key range that a loader writes, so that a scan may not see its keys yet. */
  private static final byte[] LOADED_KEY_RANGE = {2};

  /** An enum that a temporary table uses, so that no other session drops it unknowingly. */
  private static final byte[] TYPE = {3};

  /** Frequent range deletions slow every read of the row store, so small tables avoid them. */
  private static final int MAX_DELETED_KEY_COUNT = 1_000;

  private TemporaryStorage() {}

  /** Returns the claims of the process IDs in [{@code fromProcessId}, {@code toProcessId}). */
  public static List<Claim> listClaims(
      Transaction transaction, int fromProcessId, int toProcessId) {
    List<Claim> claims = new ArrayList<>();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.TEMPORARY_STORAGE.getPrefix(fromProcessId),
            KeySpace.TEMPORARY_STORAGE.getPrefix(toProcessId),
            false)) {
      while (cursor.next()) {
        byte[] key = cursor.getKey();
        claims.add(
            new Claim(KeySpace.getId(key), ByteBuffer.wrap(key).getInt(KeySpace.PREFIX_LENGTH)));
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
    Map<Integer, byte[]> kindsById = new HashMap<>();
    for (Relation relation : catalog.listTemporaryRelations()) {
      if (relation instanceof Table table) {
        table.getStorageIds().forEach(id -> kindsById.put(id, KEY_RANGE));
        // The source of row IDs.
        kindsById.put(table.oid(), SEQUENCE);
        if (catalog.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
          Catalog.listEnumTypes(table).forEach(type -> kindsById.put(type.getOid(), TYPE));
        }
      } else {
        kindsById.put(((Sequence) relation).storageId(), SEQUENCE);
      }
    }
    for (Claim claim : listClaims(transaction, processId, processId + 1)) {
      if (kindsById.remove(claim.id()) == null) {
        free(transaction, claim);
      }
    }
    kindsById.forEach((id, kind) -> {
      if (kind[0] == TYPE[0]) {
        // DROP TYPE waits for this lock, and then sees the claim.
        transaction.lockTable(id, TableLockMode.WRITE);
      }
      transaction.put(new Claim(processId, id).toKey(), kind, ColumnMasks.ALL);
    });
  }
}
