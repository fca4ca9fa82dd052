package dev.quorate.sql.system;

import static dev.quorate.sql.system.SystemOids.PG_CLASS;
import static dev.quorate.sql.system.SystemOids.PG_CONSTRAINT;
import static dev.quorate.sql.system.SystemOids.PG_NAMESPACE;
import static dev.quorate.sql.system.SystemOids.PG_REWRITE;
import static dev.quorate.sql.system.SystemOids.PG_TYPE;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.ddl.RoutineDependencies;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The dependencies of objects, by which clients find owned sequences and order a dump. */
final class DependencyRows {
  private static final char NORMAL = 'n';
  private static final char AUTOMATIC = 'a';
  private static final char INTERNAL = 'i';
  private static final char EXTENSION_MEMBER = 'e';

  private final ExecutionContext context;
  private final NameResolver storedNames;
  private final CatalogRowBuilder rows;

  private DependencyRows(ExecutionContext context, CatalogRowBuilder rows) {
    this.context = context;
    this.storedNames = NameResolver.forStoredExpressions(context.getCatalog());
    this.rows = rows;
  }

  static void writeDependencies(ExecutionContext context, CatalogRowBuilder rows) {
    Catalog catalog = context.getCatalog();
    DependencyRows writer = new DependencyRows(context, rows);
    for (UserType type : catalog.list(UserType.class)) {
      if (type instanceof RangeType range) {
        writer.writeRange(range);
      }
      if (type instanceof DomainType domain) {
        writer.writeDomain(domain);
      }
      writer.addDependency(PG_TYPE, type.oid(), NORMAL, PG_NAMESPACE, type.schemaOid());
      writer.addDependency(PG_TYPE, type.arrayOid(), INTERNAL, PG_TYPE, type.oid());
    }
    for (Relation relation : catalog.list(Relation.class)) {
      writer.writeRelation(relation);
    }
    for (RoutineDefinition routine : catalog.list(RoutineDefinition.class)) {
      writer.writeRoutine(routine);
    }
    for (InstalledExtension extension : catalog.list(InstalledExtension.class)) {
      writer.addDependency(
          SystemOids.PG_EXTENSION, extension.oid(), NORMAL, PG_NAMESPACE, extension.schemaOid());
      extension
          .memberOids()
          .forEach(oid ->
              writer.addDependency(
                  SystemOids.PG_PROC,
                  oid,
                  EXTENSION_MEMBER,
                  SystemOids.PG_EXTENSION,
                  extension.oid()));
    }
    for (Policy policy : catalog.list(Policy.class)) {
      writer.addDependency(
          SystemOids.PG_POLICY, policy.oid(), AUTOMATIC, PG_CLASS, policy.tableOid());
    }
    for (Trigger trigger : catalog.list(Trigger.class)) {
      writer.writeTrigger(trigger);
    }
    for (ColumnDefault value : ColumnDefault.listDefaults(catalog)) {
      writer.addColumnDependencies(
          SystemOids.PG_ATTRDEF,
          value.oid(),
          AUTOMATIC,
          value.table().oid(),
          List.of(value.position()));
      writer.addConstantDependencies(SystemOids.PG_ATTRDEF, value.oid(), value.expression());
    }
  }

  /** Writes {@code pg_shdepend}: each object's owner and grantees, except the built-in roles. */
  static void writeRoleDependencies(Catalog catalog, CatalogRowBuilder rows) {
    writeRoleDependencies(catalog, catalog.list(CatalogObject.class), rows);
    for (Catalog other : catalog.listDatabaseCatalogs()) {
      if (other.getDatabaseOid() != catalog.getDatabaseOid()) {
        writeRoleDependencies(other, other.listOwnObjects(), rows);
      }
    }
  }

  private static void writeRoleDependencies(
      Catalog catalog, List<CatalogObject> objects, CatalogRowBuilder rows) {
    for (CatalogObject object : objects) {
      Acl acl = Acl.findFor(object);
      if (acl != null) {
        NavigableSet<Integer> roleOids = new TreeSet<>(acl.listGranteeOids());
        roleOids.add(acl.ownerOid());
        roleOids.forEach(roleOid ->
            addRoleDependency(
                catalog, object, roleOid, roleOid == acl.ownerOid() ? "o" : "a", rows));
      } else if (object instanceof Policy policy) {
        policy
            .roleOids()
            .forEach(roleOid -> addRoleDependency(catalog, object, roleOid, "r", rows));
      }
    }
  }

  private static void addRoleDependency(
      Catalog catalog, CatalogObject object, int roleOid, String kind, CatalogRowBuilder rows) {
    if (roleOid >= Catalog.FIRST_USER_OID) {
      rows.addRow()
          .set("dbid", catalog.isShared(object.oid()) ? 0 : catalog.getDatabaseOid())
          .set("classid", SystemOids.getClassOid(catalog, object.oid()))
          .set("objid", object.oid())
          .set("refclassid", SystemOids.PG_AUTHID)
          .set("refobjid", roleOid)
          .set("deptype", kind);
    }
  }

  private void writeTrigger(Trigger trigger) {
    addDependency(SystemOids.PG_TRIGGER, trigger.oid(), AUTOMATIC, PG_CLASS, trigger.relationOid());
    addDependency(
        SystemOids.PG_TRIGGER,
        trigger.oid(),
        NORMAL,
        SystemOids.PG_PROC,
        trigger.action().routineOid());
    if (trigger.parentOid() != 0) {
      addDependency(
          SystemOids.PG_TRIGGER, trigger.oid(), 'P', SystemOids.PG_TRIGGER, trigger.parentOid());
    }
    if (trigger.condition() != null) {
      addConstantDependencies(
          SystemOids.PG_TRIGGER, trigger.oid(), Parser.parseExpression(trigger.condition()));
    }
  }

  private void writeRoutine(RoutineDefinition routine) {
    addDependency(SystemOids.PG_PROC, routine.oid(), NORMAL, PG_NAMESPACE, routine.schemaOid());
    for (int oid : RoutineDependencies.findUsedOids(routine, context)) {
      addDependency(
          SystemOids.PG_PROC,
          routine.oid(),
          NORMAL,
          SystemOids.getClassOid(context.getCatalog(), oid),
          oid);
    }
    // A dump adds keys last, and postpones a routine that needs one.
    for (int oid : RoutineDependencies.findKeyOids(routine, context)) {
      addDependency(SystemOids.PG_PROC, routine.oid(), NORMAL, PG_CONSTRAINT, oid);
    }
  }

  private void writeRelation(Relation relation) {
    if (relation instanceof ViewDefinition view && view.isHidden()) {
      writeView(view);
      return;
    }
    if (relation instanceof CompositeType) {
      addDependency(PG_TYPE, relation.oid(), NORMAL, PG_NAMESPACE, relation.schemaOid());
      addDependency(PG_CLASS, relation.oid(), INTERNAL, PG_TYPE, relation.oid());
    } else {
      addDependency(PG_CLASS, relation.oid(), NORMAL, PG_NAMESPACE, relation.schemaOid());
      if (relation.hasRowType()) {
        addDependency(PG_TYPE, relation.oid(), INTERNAL, PG_CLASS, relation.oid());
      }
    }
    if (relation.hasRowType()) {
      addDependency(
          PG_TYPE, relation.oid() ^ Relation.ARRAY_OID_BIT, INTERNAL, PG_TYPE, relation.oid());
    }
    for (int position = 0; position < relation.columns().size(); position++) {
      Column column = relation.columns().get(position);
      if (!column.dropped() && !Types.isBuiltIn(column.type())) {
        addDependency(PG_CLASS, relation.oid(), NORMAL, PG_TYPE, column.type().getDeclaredOid())
            .set("objsubid", position + 1L);
      }
    }
    if (relation instanceof Table table) {
      writeIndexesAndConstraints(table);
      if (table.partitionKey() != null) {
        table
            .partitionKey()
            .getExpressions()
            .forEach(text ->
                addConstantDependencies(PG_CLASS, table.oid(), Parser.parseExpression(text)));
      }
      if (table.partition() != null) {
        addDependency(PG_CLASS, table.oid(), AUTOMATIC, PG_CLASS, table.partition().parentOid());
      }
    } else if (relation instanceof ViewDefinition view) {
      writeView(view);
    } else if (relation instanceof Sequence sequence && sequence.owner() != null) {
      Sequence.Owner owner = sequence.owner();
      addColumnDependencies(
          PG_CLASS,
          sequence.oid(),
          owner.identity() ? INTERNAL : AUTOMATIC,
          owner.tableOid(),
          List.of(owner.position()));
    }
  }

  private void writeRange(RangeType type) {
    type.constructorOids()
        .forEach(oid -> addDependency(SystemOids.PG_PROC, oid, INTERNAL, PG_TYPE, type.oid()));
    if (type.multirange()) {
      addDependency(PG_TYPE, type.oid(), INTERNAL, PG_TYPE, type.partner().oid());
    } else if (!Types.isBuiltIn(type.subtype())) {
      addDependency(PG_TYPE, type.oid(), NORMAL, PG_TYPE, type.subtype().getDeclaredOid());
    }
  }

  private void writeDomain(DomainType domain) {
    if (!Types.isBuiltIn(domain.baseType())) {
      addDependency(PG_TYPE, domain.oid(), NORMAL, PG_TYPE, domain.baseType().getDeclaredOid());
    }
    if (domain.defaultValue() != null) {
      addConstantDependencies(PG_TYPE, domain.oid(), Parser.parseExpression(domain.defaultValue()));
    }
    for (Constraint.Check check : domain.checks()) {
      addDependency(PG_CONSTRAINT, check.oid(), AUTOMATIC, PG_TYPE, domain.oid());
      addConstantDependencies(
          PG_CONSTRAINT, check.oid(), Parser.parseExpression(check.expression()));
    }
  }

  private void writeView(ViewDefinition view) {
    int classOid = view.isPolicyCondition() ? SystemOids.PG_POLICY : PG_REWRITE;
    int oid = view.isPolicyCondition() ? view.getVisibleOid() : view.oid();
    if (!view.isPolicyCondition()) {
      addDependency(classOid, oid, INTERNAL, PG_CLASS, view.getVisibleOid());
    }
    for (ViewDefinition.Reference reference : view.references()) {
      // A policy already depends on its whole table.
      if (!reference.usedColumns().isEmpty()
          || !(context.getCatalog().find(CatalogObject.class, oid) instanceof Policy policy
              && policy.tableOid() == reference.oid())) {
        addColumnDependencies(classOid, oid, NORMAL, reference.oid(), reference.usedColumns());
      }
    }
    if (view.query().contains("::") || RoutineDefinition.mayBeCalledBy(view.query())) {
      addConstantDependencies(classOid, oid, Parser.parseQuery(view.query()));
    }
    // A dump adds primary keys last, and postpones a view that needs one.
    for (Table table : ViewDeparser.findGroupedTables(view, context)) {
      for (Constraint.Unique key : table.getConstraints(Constraint.Unique.class)) {
        if (key.primary()) {
          addDependency(classOid, oid, NORMAL, PG_CONSTRAINT, key.oid());
        }
      }
    }
  }

  /**
   * Depends on the routines that {@code tree} calls, the relation of each {@code regclass} constant
   * and the type of each cast.
   */
  private void addConstantDependencies(int classOid, int objectOid, Object tree) {
    Trees.findAll(tree, Expr.FunctionCall.class).stream()
        .map(call -> RoutineDefinition.findStoredOid(call.name()))
        .filter(oid -> oid != 0)
        .distinct()
        .forEach(oid -> addCallDependency(classOid, objectOid, oid));
    for (Expr.Cast cast : Trees.findAll(tree, Expr.Cast.class)) {
      SchemaObject type =
          cast.type().name().schema() == null && Types.hasBuiltInName(cast.type().name().name())
              ? null
              : storedNames.findTypeDefinition(cast.type().name());
      if (type != null) {
        addDependency(classOid, objectOid, NORMAL, PG_TYPE, type.oid());
      }
      Relation relation = storedNames.findRegclassConstant(cast);
      if (relation != null) {
        addDependency(classOid, objectOid, NORMAL, PG_CLASS, relation.oid());
      } else if (cast.operand() instanceof Expr.Literal && type == null) {
        addAliasDependencies(classOid, objectOid, cast);
      }
    }
  }

  /** pg_dump ignores a range's constructor, so only its type can order a domain after it. */
  private void addCallDependency(int classOid, int objectOid, int routineOid) {
    addDependency(classOid, objectOid, NORMAL, SystemOids.PG_PROC, routineOid);
    RoutineDefinition routine = context.getCatalog().find(RoutineDefinition.class, routineOid);
    if (routine != null && routine.isRangeConstructor()) {
      addDependency(classOid, objectOid, NORMAL, PG_TYPE, routine.resultTypeOid());
    }
  }

  private void addAliasDependencies(int classOid, int objectOid, Expr.Cast constant) {
    int referencedClassOid =
        switch (constant.type().name().name()) {
          case "regclass" -> PG_CLASS;
          case "regtype" -> PG_TYPE;
          case "regproc", "regprocedure" -> SystemOids.PG_PROC;
          case "regnamespace" -> PG_NAMESPACE;
          default -> 0;
        };
    if (referencedClassOid != 0) {
      NameTranslator.findNamedOids(constant, context.forStoredExpressions()).stream()
          .filter(oid -> Integer.compareUnsigned(oid, Catalog.FIRST_USER_OID) >= 0)
          .sorted()
          .forEach(oid -> addDependency(classOid, objectOid, NORMAL, referencedClassOid, oid));
    }
  }

  private void writeIndexesAndConstraints(Table table) {
    Set<Integer> constraintIndexOids = new HashSet<>();
    for (Constraint constraint : table.constraints()) {
      addColumnDependencies(
          PG_CONSTRAINT, constraint.oid(), AUTOMATIC, table.oid(), constraint.columns());
      if (constraint instanceof Constraint.Unique unique) {
        constraintIndexOids.add(unique.indexOid());
        addDependency(PG_CLASS, unique.indexOid(), INTERNAL, PG_CONSTRAINT, unique.oid());
      } else if (constraint instanceof Constraint.Check check) {
        addConstantDependencies(
            PG_CONSTRAINT, check.oid(), Parser.parseExpression(check.expression()));
      } else if (constraint instanceof Constraint.ForeignKey key) {
        addColumnDependencies(
            PG_CONSTRAINT, key.oid(), NORMAL, key.referencedTableOid(), key.referencedColumns());
        addDependency(PG_CONSTRAINT, key.oid(), NORMAL, PG_CLASS, key.referencedIndexOid());
      }
    }
    for (Index index : table.indexes()) {
      index
          .getExpressions()
          .forEach(
              text -> addConstantDependencies(PG_CLASS, index.oid(), Parser.parseExpression(text)));
      if (!constraintIndexOids.contains(index.oid())) {
        addColumnDependencies(
            PG_CLASS,
            index.oid(),
            AUTOMATIC,
            table.oid(),
            index.keys().stream().map(Index.Key::position).distinct().toList());
      }
    }
  }

  /** Depends on each of {@code positions}, or on the whole relation if there are none. */
  private void addColumnDependencies(
      int classOid, int objectOid, char kind, int relationOid, List<Integer> positions) {
    for (int position : positions.isEmpty() ? List.of(-1) : positions) {
      addDependency(classOid, objectOid, kind, PG_CLASS, relationOid)
          .set("refobjsubid", position + 1L);
    }
  }

  private CatalogRowBuilder addDependency(
      int classOid, int objectOid, char kind, int referencedClassOid, int referencedOid) {
    return rows.addRow()
        .set("classid", classOid)
        .set("objid", objectOid)
        .setCode("deptype", kind)
        .set("refclassid", referencedClassOid)
        .set("refobjid", referencedOid);
  }
}
