package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DatabaseStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Comment;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates, alters and drops databases. As in PostgreSQL, some of that is refused while the database
 * has sessions. Safety does not depend on finding them all: the statements lock what they use.
 */
final class DatabaseDdl {
  /** Each change of a role is marked in every database. */
  private static final int MAX_DATABASE_COUNT = 10_000;

  private static final String DEFAULT_TEMPLATE = "template1";

  /** Added to the OID of a standard database, it gives that of its schema {@code public}. */
  private static final int STANDARD_SCHEMA_BASE_OID = 13_010;

  private DatabaseDdl() {}

  static void execute(DdlContext context, DatabaseStatement statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, statement.getCommand());
    if (!(statement instanceof DatabaseStatement.SetOptions)) {
      context.createExecutionContext().requireNoTransactionBlock(statement.getCommand());
    }
    switch (statement) {
      case DatabaseStatement.Create create -> create(context, create);
      case DatabaseStatement.SetOptions set -> setOptions(context, set);
      case DatabaseStatement.Drop drop -> drop(context, drop);
    }
  }

  /** Adds the databases that PostgreSQL's tools expect, at the raise to cluster version 4. */
  static void createStandardDatabases(DdlContext context) {
    DatabaseDefinition original = context.getCatalog().getDatabase();
    context.editor.put(
        original.withAcl(original.acl().grant(Acl.PUBLIC, DatabaseDefinition.PUBLIC_PRIVILEGES)));
    Acl owned = Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID);
    Acl templateAcl = owned.grant(Acl.PUBLIC, Set.of(Privilege.CONNECT));
    List<DatabaseDefinition> databases =
        List.of(
            new DatabaseDefinition(
                1, DEFAULT_TEMPLATE, templateAcl, new DatabaseDefinition.Options(true, true, -1)),
            new DatabaseDefinition(
                3, "postgres", DatabaseDefinition.createDefaultAcl(owned.ownerOid()), null),
            new DatabaseDefinition(
                4, "template0", templateAcl, new DatabaseDefinition.Options(true, false, -1)));
    databases.forEach(context.editor::put);
    for (DatabaseDefinition database : databases) {
      Schema schema =
          new Schema(
              STANDARD_SCHEMA_BASE_OID + database.oid(),
              "public",
              owned.grant(Acl.PUBLIC, Set.of(Privilege.USAGE)));
      context.changeDatabase(database.oid(), other -> other.editor.put(schema));
    }
  }

  private static void create(DdlContext context, DatabaseStatement.Create statement) {
    DatabaseOptions options = new DatabaseOptions(statement.options(), true);
    requireCreatePrivilege(context, "create");
    String ownerName = options.findText("owner");
    Role owner =
        ownerName == null ? context.getCurrentRole() : context.resolveOwnerOrGrantee(ownerName);
    context.requireMember(owner);
    String templateName =
        Objects.requireNonNullElse(options.findText("template"), DEFAULT_TEMPLATE);
    DatabaseDefinition template = context.getCatalog().findDatabase(templateName);
    if (template == null) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "template database \"" + templateName + "\" does not exist");
    }
    if (!template.getOptions().isTemplate()
        && !context.getCatalog().isMember(context.getCurrentRole(), template.acl().ownerOid())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to copy database \"" + templateName + "\"");
    }
    requireFreeName(context, statement.name());
    if (context.getCatalog().list(DatabaseDefinition.class).size() >= MAX_DATABASE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most " + MAX_DATABASE_COUNT + " databases");
    }
    DatabaseDefinition database =
        new DatabaseDefinition(
            context.editor.allocateId(),
            statement.name(),
            DatabaseDefinition.createDefaultAcl(owner.oid()),
            options.applyTo(DatabaseDefinition.Options.DEFAULT));
    requireNoSessions(context, template, false);
    // The rows are read later than the definitions, so those must not change.
    context.editor.lockObject(template.oid());
    context.editor.put(database);
    context.changeDatabase(
        database.oid(),
        target -> {
          DatabaseCopy.run(target, template);
          transferPublicSchema(target, template, owner);
          target.editor.publish();
          target.editor.checkGrowth();
        });
  }

  private static void setOptions(DdlContext context, DatabaseStatement.SetOptions statement) {
    DatabaseDefinition database =
        Objects.requireNonNull(findOwned(context, statement.name(), false));
    DatabaseDefinition.Options options =
        new DatabaseOptions(statement.options(), false).applyTo(database.getOptions());
    if (!options.allowsConnections()) {
      requireNotDefault(database, "closed to connections");
      if (database.oid() == context.getCatalog().getDatabaseOid()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "cannot disallow connections for current database");
      }
    }
    context.editor.put(database.withOptions(options));
  }

  static void rename(DdlContext context, DatabaseDefinition database, String name) {
    requireCreatePrivilege(context, "rename");
    requireFreeName(context, name);
    requireNotDefault(database, "renamed");
    if (database.oid() == context.getCatalog().getDatabaseOid()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "current database cannot be renamed");
    }
    requireNoSessions(context, database, false);
    context.editor.put(database.withName(name));
  }

  static void setOwner(DdlContext context, DatabaseDefinition database, Role owner) {
    if (database.acl().ownerOid() != owner.oid()) {
      requireCreatePrivilege(context, "change owner of");
      ObjectAlteration.setOwner(context, database, owner);
      context.changeDatabase(database.oid(), other -> transferPublicSchema(other, database, owner));
    }
  }

  /** Returns whether PostgreSQL's {@code pg_database_owner} would own {@code object}. */
  static boolean followsOwner(CatalogObject object, DatabaseDefinition database) {
    return object instanceof Schema schema
        && schema.name().equals("public")
        && schema.acl().ownerOid() == database.acl().ownerOid();
  }

  private static void transferPublicSchema(
      DdlContext context, DatabaseDefinition previous, Role owner) {
    Schema schema = context.getCatalog().findSchema("public");
    if (schema != null && followsOwner(schema, previous)) {
      ObjectAlteration.changeAcl(context, schema, acl -> acl.withOwner(owner.oid()));
    }
  }

  private static void drop(DdlContext context, DatabaseStatement.Drop statement) {
    DatabaseDefinition database = findOwned(context, statement.name(), statement.ifExists());
    if (database == null) {
      return;
    }
    if (database.getOptions().isTemplate()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot drop a template database");
    }
    if (database.oid() == context.getCatalog().getDatabaseOid()) {
      throw new SqlException(SqlState.OBJECT_IN_USE, "cannot drop the currently open database");
    }
    requireNotDefault(database, "dropped");
    requireNoSubscription(context.getCatalog().inDatabase(database.oid()));
    ExecutionContext execution = context.createExecutionContext();
    execution
        .getEnvironment()
        .extensions()
        .forEach(extension -> extension.checkDatabaseDrop(execution, database));
    requireNoSessions(context, database, statement.forces());
    SettingDdl.dropSettings(context, database.oid());
    context.editor.remove(database.oid());
    context.changeDatabase(database.oid(), DatabaseDdl::dropContents);
  }

  private static void requireNoSubscription(Catalog catalog) {
    if (!catalog.list(Subscription.class).isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "database \"%s\" is being used by logical replication subscription"
              .formatted(catalog.getDatabase().name()));
    }
  }

  /** The lock of the removed definition keeps out other changes of the database. */
  private static void dropContents(DdlContext context) {
    for (CatalogObject object : context.getCatalog().listOwnObjects()) {
      context.checkInterrupt();
      ObjectAlteration.lockObject(context, object, TableLockMode.EXCLUSIVE);
      switch (object) {
        case Table table -> Dropper.dropTable(context, table);
        case Sequence sequence -> context.transaction.dropSequence(sequence.storageId());
        default -> {}
      }
      context.editor.remove(object.oid());
    }
    for (Comment comment : context.getCatalog().listComments()) {
      if (!context.getCatalog().isShared(comment.objectOid())) {
        context.editor.setComment(comment.objectOid(), comment.columnNumber(), null);
      }
    }
  }

  private static @Nullable DatabaseDefinition findOwned(
      DdlContext context, String name, boolean ifExists) {
    return (DatabaseDefinition)
        ObjectLookup.findOwned(context, ObjectKind.DATABASE, QualifiedName.of(name), ifExists);
  }

  private static void requireNoSessions(
      DdlContext context, DatabaseDefinition database, boolean terminates) {
    ExecutionContext execution = context.createExecutionContext();
    execution
        .getEnvironment()
        .extensions()
        .forEach(extension -> extension.requireNoSessions(execution, database, terminates));
  }

  private static void requireCreatePrivilege(DdlContext context, String action) {
    Role role = context.getCurrentRole();
    if (!role.superuser() && !role.hasAttribute(Role.Attribute.CREATEDB)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to " + action + " database");
    }
  }

  private static void requireFreeName(DdlContext context, String name) {
    if (context.getCatalog().findDatabase(name) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_DATABASE, "database \"" + name + "\" already exists");
    }
  }

  private static void requireNotDefault(DatabaseDefinition database, String action) {
    if (database.oid() == DatabaseDefinition.DEFAULT_OID) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "database \"%s\" cannot be %s, because the operator's commands connect to it"
              .formatted(database.name(), action));
    }
  }
}
