package dev.quorate.sql.catalog;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;

/**
 * A set of tables whose changes replication slots can send. {@link PublicationMember}s list them.
 *
 * @param viaRoot whether a partition's changes are sent as those of its topmost published ancestor
 */
public record Publication(
    int oid, String name, int ownerOid, boolean allTables, List<Action> actions, boolean viaRoot)
    implements CatalogObject {

  /** The name of each constant is its keyword. */
  public enum Action {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  public Publication withIdentity(String newName, int newOwnerOid) {
    return new Publication(oid, newName, newOwnerOid, allTables, actions, viaRoot);
  }

  public static SqlException createMissingError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "publication \"" + name + "\" does not exist");
  }
}
