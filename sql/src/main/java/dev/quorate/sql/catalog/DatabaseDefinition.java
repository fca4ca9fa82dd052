package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A database. Its schemas and their objects are stored with its OID.
 *
 * @param options null for the defaults, which releases before cluster version 4 can read
 * @param systemSchemaAcls by OID, the ACLs of pg_catalog and information_schema that have been set.
 *     Those of the default database are in the schemas' shared records instead, as before version 4
 */
public record DatabaseDefinition(
    int oid,
    String name,
    Acl acl,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Options options,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Acl> systemSchemaAcls)
    implements CatalogObject {
  /** The database of a cluster before version 4, in which the operator's commands run. */
  public static final int DEFAULT_OID = 5;

  public static final String DEFAULT_NAME = "quorate";

  /** What every role holds on a new database, and on any before cluster version 4. */
  public static final Set<Privilege> PUBLIC_PRIVILEGES =
      Set.of(Privilege.TEMPORARY, Privilege.CONNECT);

  /**
   * The options of CREATE and ALTER DATABASE.
   *
   * @param connectionLimit the sessions that each node accepts, or -1 for any number
   */
  public record Options(boolean isTemplate, boolean allowsConnections, int connectionLimit) {
    public static final Options DEFAULT = new Options(false, true, -1);
  }

  public DatabaseDefinition(int oid, String name, Acl acl, @Nullable Options options) {
    this(oid, name, acl, options, null);
  }

  public static Acl createDefaultAcl(int ownerOid) {
    return Acl.ownedBy(ownerOid).grant(Acl.PUBLIC, PUBLIC_PRIVILEGES);
  }

  /**
   * Returns what keeps a key of the database {@code oid} apart from those of others. It is empty
   * for the default database, whose keys are those of cluster version 3, and it starts with a byte
   * that UTF-8 lacks.
   */
  public static byte[] createKeyPart(int oid) {
    return oid == DEFAULT_OID
        ? new byte[0]
        : ByteBuffer.allocate(1 + Integer.BYTES).put((byte) 0xFE).putInt(oid).array();
  }

  public static SqlException createMissingError(String name) {
    return new SqlException(
        SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
  }

  public Options getOptions() {
    return options == null ? Options.DEFAULT : options;
  }

  public DatabaseDefinition withName(String newName) {
    return new DatabaseDefinition(oid, newName, acl, options, systemSchemaAcls);
  }

  public DatabaseDefinition withAcl(Acl newAcl) {
    return new DatabaseDefinition(oid, name, newAcl, options, systemSchemaAcls);
  }

  public DatabaseDefinition withOptions(Options newOptions) {
    return new DatabaseDefinition(oid, name, acl, newOptions, systemSchemaAcls);
  }

  Map<Integer, Acl> getSystemSchemaAcls() {
    return systemSchemaAcls == null ? Map.of() : systemSchemaAcls;
  }

  DatabaseDefinition withSystemSchema(Schema schema) {
    Map<Integer, Acl> acls = new TreeMap<>(getSystemSchemaAcls());
    acls.put(schema.oid(), schema.acl());
    return new DatabaseDefinition(oid, name, acl, options, acls);
  }
}
