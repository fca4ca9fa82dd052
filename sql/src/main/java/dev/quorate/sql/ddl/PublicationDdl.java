package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.PublicationStatement;
import dev.quorate.sql.ast.PublicationStatement.TargetChange;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Executes the statements about publications, and {@code REPLICA IDENTITY}. */
final class PublicationDdl {
  private PublicationDdl() {}

  static void execute(DdlContext context, PublicationStatement statement) {
    switch (statement) {
      case PublicationStatement.Create create -> create(context, create);
      case PublicationStatement.ChangeTargets(String name, TargetChange change, var targets) ->
          PublicationMembers.changeTargets(context, resolveOwned(context, name), change, targets);
      case PublicationStatement.SetOptions(String name, List<Option> options) -> {
        Publication publication = applyOptions(resolveOwned(context, name), options);
        context.editor.put(publication);
        PublicationMembers.checkMembers(context, publication);
      }
      case PublicationStatement.Rename(String name, String newName) -> {
        Publication publication = resolveOwned(context, name);
        SchemaDdl.requireCreateOnDatabase(context);
        requireUnusedName(context, newName);
        context.editor.put(publication.withIdentity(newName, publication.ownerOid()));
      }
      case PublicationStatement.SetOwner(String name, String role) ->
          setOwner(context, resolveOwned(context, name), context.resolveOwnerOrGrantee(role));
      case PublicationStatement.Drop(List<String> names, boolean ifExists) -> {
        for (String name : names) {
          if (context.getCatalog().findPublication(name) == null) {
            context.skipOrThrow(ifExists, Publication.createMissingError(name));
          } else {
            Dropper.drop(
                context, List.of(Dependencies.Item.of(resolveOwned(context, name))), false);
          }
        }
      }
      case PublicationStatement.Comment(String name, String text) ->
          context.editor.setComment(
              resolveOwned(context, name).oid(), 0, text == null || text.isEmpty() ? null : text);
    }
    invalidateWriters(context);
  }

  /**
   * Fails or replans the transactions whose plans log other annotations than those of the new
   * catalog. Table locks would do that too, but on several busy tables they end in a deadlock.
   */
  private static void invalidateWriters(DdlContext context) {
    Catalog catalog = context.getCatalog();
    for (Table table : catalog.list(Table.class)) {
      if (!listActions(catalog, table).equals(listActions(context.editor.getOriginal(), table))) {
        context.transaction.markAltered(table.oid());
      }
    }
  }

  private static Set<Publication.Action> listActions(Catalog catalog, Table table) {
    return PublishedTable.listAll(catalog, table).stream()
        .flatMap(published -> published.publication().actions().stream())
        .collect(Collectors.toSet());
  }

  private static void create(DdlContext context, PublicationStatement.Create statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "CREATE PUBLICATION");
    SchemaDdl.requireCreateOnDatabase(context);
    if (statement.allTables()) {
      context.createExecutionContext().requireSuperuser("create FOR ALL TABLES publication");
    }
    requireUnusedName(context, statement.name());
    Publication publication =
        applyOptions(
            new Publication(
                context.editor.allocateId(),
                statement.name(),
                context.getCurrentRole().oid(),
                statement.allTables(),
                List.of(Publication.Action.values()),
                false),
            statement.options());
    context.editor.put(publication);
    if (!statement.targets().isEmpty()) {
      PublicationMembers.changeTargets(context, publication, TargetChange.ADD, statement.targets());
    }
  }

  private static Publication applyOptions(Publication old, List<Option> options) {
    List<Publication.Action> actions = old.actions();
    boolean viaRoot = old.viaRoot();
    Set<String> names = new HashSet<>();
    for (Option option : options) {
      if (!names.add(option.name())) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
      switch (option.name()) {
        case "publish" -> actions = parseActions(option.getText());
        case "publish_via_partition_root" -> viaRoot = option.getBoolean();
        default ->
            throw new SqlException(
                SqlState.SYNTAX_ERROR,
                "unrecognized publication parameter: \"" + option.name() + "\"");
      }
    }
    return new Publication(
        old.oid(), old.name(), old.ownerOid(), old.allTables(), actions, viaRoot);
  }

  private static List<Publication.Action> parseActions(String text) {
    Set<Publication.Action> actions = EnumSet.noneOf(Publication.Action.class);
    for (String name :
        Objects.requireNonNullElse(Identifiers.splitIdentifiers(text, ','), List.of(text))) {
      actions.add(
          Arrays.stream(Publication.Action.values())
              .filter(action -> action.name().toLowerCase(Locale.ROOT).equals(name))
              .findFirst()
              .orElseThrow(() ->
                  new SqlException(
                      SqlState.SYNTAX_ERROR,
                      "unrecognized value for publication option \"publish\": \"" + name + "\"")));
    }
    return List.copyOf(actions);
  }

  static void setOwner(DdlContext context, Publication publication, Role owner) {
    context.requireMember(owner);
    Catalog catalog = context.getCatalog();
    if (!context.getCurrentRole().superuser()
        && (!catalog.hasPrivilege(owner, catalog.getDatabase().acl(), Privilege.CREATE)
            || (!owner.superuser()
                && (publication.allTables()
                    || PublicationMembers.hasSchema(catalog, publication))))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to change owner of publication \"" + publication.name() + "\"");
    }
    context.editor.put(publication.withIdentity(publication.name(), owner.oid()));
  }

  private static Publication resolveOwned(DdlContext context, String name) {
    Publication publication = context.getCatalog().findPublication(name);
    if (publication == null) {
      throw Publication.createMissingError(name);
    }
    context.requireOwner(publication.ownerOid(), "publication", publication);
    return publication;
  }

  private static void requireUnusedName(DdlContext context, String name) {
    if (context.getCatalog().findPublication(name) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "publication \"" + name + "\" already exists");
    }
  }

  static void setReplicaIdentity(
      DdlContext context, Table table, AlterAction.SetReplicaIdentity action) {
    int indexOid = action.index() == null ? 0 : resolveIdentityIndex(table, action.index()).oid();
    ReplicaIdentity old = ReplicaIdentity.get(context.getCatalog(), table);
    // No publication includes a temporary table.
    if (table.isTemporary() || (old.kind() == action.kind() && old.indexOid() == indexOid)) {
      return;
    }
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "REPLICA IDENTITY");
    int oid = old.oid() == 0 ? context.editor.allocateId() : old.oid();
    context.editor.put(new ReplicaIdentity(oid, table.oid(), action.kind(), indexOid));
  }

  private static Index resolveIdentityIndex(Table table, String name) {
    Index index =
        table.indexes().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "index \"%s\" for table \"%s\" does not exist".formatted(name, table.name())));
    if (index.kind() == Index.Kind.NON_UNIQUE || index.isExclusion()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot use non-unique index \"" + name + "\" as replica identity");
    }
    // A dump sets the identity of a partitioned table before it attaches the partitions' indexes.
    if (index.deferral() != null
        || !index.getExpressions().isEmpty()
        || !(index.valid() || table.isPartitioned())) {
      throw SqlException.unsupported(
          "a deferrable, expression, partial or invalid index as replica identity");
    }
    for (Index.Key key : index.keys()) {
      Column column = table.columns().get(key.position());
      if (!column.notNull()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "index \"%s\" cannot be used as replica identity because column \"%s\" is nullable"
                .formatted(name, column.name()));
      }
    }
    return index;
  }

  /** Follows every schema change, and refuses what publications and replica identities forbid. */
  static void checkTables(DdlContext context) {
    Catalog catalog = context.getCatalog();
    for (int oid : context.editor.getEditedOids()) {
      Table old = context.editor.getOriginal().find(Table.class, oid);
      Table table = catalog.find(Table.class, oid);
      if (old == null || table == null) {
        continue;
      }
      Index index = ReplicaIdentity.get(catalog, table).findIndex(table);
      for (Index.Key key : index == null ? List.<Index.Key>of() : index.keys()) {
        Column column = table.columns().get(key.position());
        if (!column.notNull()) {
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "column \"" + column.name() + "\" is in index used as replica identity");
        }
      }
      for (Publication publication : catalog.list(Publication.class)) {
        PublicationMember member = PublicationMember.find(catalog, publication, oid);
        for (int position :
            member == null ? List.<Integer>of() : PublicationMembers.findColumns(member)) {
          if (!old.columns().get(position).type().equals(table.columns().get(position).type())) {
            throw SqlException.unsupported(
                "altering the type of a column used by a publication's column list or WHERE clause");
          }
        }
      }
    }
  }
}
