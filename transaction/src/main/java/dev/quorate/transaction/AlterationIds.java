package dev.quorate.transaction;

/**
 * The IDs for {@link SchemaOperations#markAltered} that invalidate plans, but no reads. They are
 * above every object ID.
 */
public final class AlterationIds {
  /** A change that may withdraw a privilege marks it. */
  public static final long PRIVILEGES = 1L << Integer.SIZE;

  private AlterationIds() {}

  /** Returns the ID of what only the writers of {@code tableId} need, such as its indexes. */
  public static long getDefinitionId(long tableId) {
    return 2 * PRIVILEGES + tableId;
  }
}
