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

  /**
   * Returns the ID that makes a schema change fail the commit of each open writer of {@code
   * tableId}, at every isolation level.
   */
  public static long getOpenWritersId(long tableId) {
    return 3 * PRIVILEGES + tableId;
  }

  /**
   * Returns the ID of a role or a relation. A change that may end a role's access to a relation
   * marks both.
   */
  public static long getReadAccessId(long objectId) {
    return 4 * PRIVILEGES + objectId;
  }

  /**
   * Returns the ID that marks a change that may end the access of {@code roleId} to any relation.
   */
  public static long getReducedRoleId(long roleId) {
    return 5 * PRIVILEGES + roleId;
  }

  public static boolean isOpenWritersId(long id) {
    return id / PRIVILEGES == 3;
  }
}
