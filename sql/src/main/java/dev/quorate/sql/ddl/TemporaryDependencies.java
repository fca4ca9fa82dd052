package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.TemporaryStorage.Use;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.Transaction;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The permanent objects that temporary tables use. No other session can see or rewrite those
 * tables, so their session claims the objects in {@link TemporaryStorage}.
 */
final class TemporaryDependencies {
  /** A node frees the claims of a closed session only after its client has gone on. */
  private static final Duration CLAIM_RELEASE_TIMEOUT = Duration.ofMillis(500);

  private static final Duration CLAIM_POLL_INTERVAL = Duration.ofMillis(10);

  private TemporaryDependencies() {}

  /** Claims what the session's temporary tables use, and nothing else. */
  static void updateClaims(ExecutionContext execution) {
    Catalog catalog = execution.getCatalog();
    Map<Integer, Use> usesByOid = new TreeMap<>();
    for (Relation relation : catalog.listTemporaryRelations()) {
      listRoleOids(relation, catalog)
          .forEach(oid -> usesByOid.put(toStoredUseId(oid), Use.COLUMN_TYPE));
      List<String> texts = StoredExpressions.listTexts(relation);
      Catalog.listUserTypes(relation).forEach(type -> claimType(relation, type, usesByOid));
      if (relation instanceof Table table) {
        for (Index index : table.indexes()) {
          RoutineIndexes.listUsedOids(catalog, table, index)
              .forEach(oid -> usesByOid.put(toStoredUseId(oid), Use.COLUMN_TYPE));
        }
      }
      for (String text : texts) {
        for (int oid :
            NameTranslator.findNamedOids(
                Parser.parseExpression(text), execution.forStoredExpressions())) {
          CatalogObject object = catalog.find(CatalogObject.class, oid);
          if (object != null && !(object instanceof Relation used && used.isTemporary())) {
            usesByOid.put(oid, Use.EXPRESSION);
            usesByOid.put(getSchemaOid(object), Use.EXPRESSION);
          }
        }
      }
    }
    Transaction transaction = execution.getTransaction();
    for (int id :
        TemporaryStorage.updateUses(
            transaction, catalog, execution.getSession().getProcessId(), usesByOid)) {
      // The claim may have waited for DROP ROLE.
      Role role = catalog.find(Role.class, toStoredUseId(id));
      if (role != null && TemporaryStorage.isDropped(transaction, role.oid())) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "role \"" + role.name() + "\" was concurrently dropped");
      }
    }
  }

  /**
   * Returns the owner and the grantees of {@code relation}. Their claims are not on their own OIDs,
   * whose locks would make a change of a membership wait.
   */
  private static List<Integer> listRoleOids(Relation relation, Catalog catalog) {
    Acl acl = Acl.findFor(relation);
    return acl == null
        ? List.of()
        : Stream.concat(Stream.of(acl.ownerOid()), acl.listGranteeOids().stream())
            .filter(oid -> oid >= Catalog.FIRST_USER_OID && catalog.find(Role.class, oid) != null)
            .toList();
  }

  /** Refuses to drop {@code role} while another session's temporary relation has it in its ACL. */
  static void checkRoleDrop(DdlContext context, Role role) {
    int id = toStoredUseId(role.oid());
    Set<Use> uses = EnumSet.allOf(Use.class);
    long deadlineNanos = System.nanoTime() + CLAIM_RELEASE_TIMEOUT.toNanos();
    while (findOtherUser(context, id, uses).isPresent() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(CLAIM_POLL_INTERVAL.toNanos());
      context.checkInterrupt();
    }
    checkUses(context, role, id, uses, SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "drop");
  }

  /**
   * Frees this database's claims on {@code roleOid}. Other sessions keep their tables, which no one
   * can edit.
   */
  static void releaseRole(DdlContext context, int roleOid) {
    int id = toStoredUseId(roleOid);
    for (int processId :
        TemporaryStorage.lockAndListUsers(context.transaction, id, EnumSet.allOf(Use.class))) {
      TemporaryStorage.Claim claim = new TemporaryStorage.Claim(processId, id);
      if (!TemporaryStorage.isFromOtherDatabase(context.transaction, context.getCatalog(), claim)) {
        TemporaryStorage.free(context.transaction, claim);
      }
    }
  }

  private static void claimType(Relation relation, DataType type, Map<Integer, Use> usesByOid) {
    if (Types.isBuiltIn(type)) {
      return;
    }
    if (!type.isSubarray()) {
      usesByOid.putIfAbsent(type.getDeclaredOid(), Use.COLUMN_TYPE);
      if (type.isComposite()) {
        // This tells a stored row type from a relation that an expression names.
        usesByOid.put(type.getArrayOid(), Use.COLUMN_TYPE);
      }
      if (StoredExpressions.mayNameAny(
          relation, type.getEnumLabels().stream().map(EnumLabel::name).toList())) {
        usesByOid.put(type.getOid(), Use.EXPRESSION);
      }
    }
    type.listComponents().forEach(component -> claimType(relation, component, usesByOid));
  }

  /** Refuses to change the fields of a row type that another session's temporary table stores. */
  static void checkFieldChange(DdlContext context, Relation relation) {
    checkUses(
        context,
        relation,
        relation.getRowType().getArrayOid(),
        EnumSet.allOf(Use.class),
        SqlState.OBJECT_IN_USE,
        "alter");
  }

  /** Refuses to validate {@code domain} while another session has values that it cannot read. */
  static void checkValidation(DdlContext context, DomainType domain) {
    checkUses(
        context, domain, domain.oid(), EnumSet.allOf(Use.class), SqlState.OBJECT_IN_USE, "alter");
  }

  /** Refuses a change of the routine or type {@code oid} that another session's index relies on. */
  static void checkIndexUses(DdlContext context, int oid) {
    CatalogObject old = context.editor.getOriginal().getPermanent().find(CatalogObject.class, oid);
    if (old != null) {
      checkUses(
          context,
          old,
          toStoredUseId(oid),
          EnumSet.allOf(Use.class),
          SqlState.OBJECT_IN_USE,
          "alter");
    }
  }

  /** Returns the ID that claims stored results of {@code oid}. A row type's is its array's OID. */
  private static int toStoredUseId(int oid) {
    return oid ^ Relation.ARRAY_OID_BIT;
  }

  private static int getSchemaOid(CatalogObject object) {
    return object instanceof SchemaObject member ? member.schemaOid() : object.oid();
  }

  /** Refuses to drop {@code object} while a temporary table of another session uses it. */
  static void checkDrop(DdlContext context, CatalogObject object) {
    checkUses(
        context,
        object,
        object.oid(),
        EnumSet.allOf(Use.class),
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "drop");
  }

  /** Refuses the renames that would change the meaning of another session's expressions. */
  static void checkRenames(DdlContext context) {
    for (int oid : context.editor.getEditedOids()) {
      CatalogObject old =
          context.editor.getOriginal().getPermanent().find(CatalogObject.class, oid);
      CatalogObject object = context.getCatalog().find(CatalogObject.class, oid);
      if (old != null
          && object != null
          && (!old.name().equals(object.name())
              || getSchemaOid(old) != getSchemaOid(object)
              || (old instanceof EnumType type
                  && !new HashSet<>(((EnumType) object).labels()).containsAll(type.labels())))) {
        checkUses(context, old, oid, EnumSet.of(Use.EXPRESSION), SqlState.OBJECT_IN_USE, "alter");
      }
    }
  }

  private static void checkUses(
      DdlContext context,
      CatalogObject object,
      int claimedOid,
      Set<Use> uses,
      SqlState state,
      String verb) {
    Optional<Integer> processId = findOtherUser(context, claimedOid, uses);
    if (processId.isPresent()) {
      throw new SqlException(
          state,
          "cannot %s \"%s\" because a temporary table of process %d depends on it"
              .formatted(verb, object.name(), processId.get()));
    }
  }

  private static Optional<Integer> findOtherUser(
      DdlContext context, int claimedOid, Set<Use> uses) {
    int ownProcessId = context.createExecutionContext().getSession().getProcessId();
    return TemporaryStorage.lockAndListUsers(context.transaction, claimedOid, uses).stream()
        .filter(processId -> processId != ownProcessId)
        .findFirst();
  }
}
