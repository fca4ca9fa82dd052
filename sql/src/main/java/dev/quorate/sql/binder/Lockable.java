package dev.quorate.sql.binder;

import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.planner.BoundTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What FOR UPDATE locks in a query or an item of FROM.
 *
 * @param relations the tables and the views around them, on which locking needs UPDATE
 * @param restriction if not null, why it cannot be locked; it continues "FOR UPDATE ..."
 */
record Lockable(
    List<BoundTable> tables, List<RelationUse> relations, @Nullable String restriction) {
  /** {@code resolver} has the role that names {@code relation}: the caller, or a view's owner. */
  record RelationUse(Relation relation, NameResolver resolver) {}

  static final Lockable NONE = new Lockable(List.of(), List.of(), null);
  static final Lockable VALUES = new Lockable(List.of(), List.of(), "cannot be applied to VALUES");

  static Lockable forbid(String construct) {
    return new Lockable(List.of(), List.of(), "is not allowed with " + construct);
  }

  static Lockable combine(List<Source> sources) {
    List<BoundTable> tables = new ArrayList<>();
    List<RelationUse> relations = new ArrayList<>();
    for (Source source : sources) {
      if (source.lockable().restriction != null) {
        return source.lockable();
      }
      tables.addAll(source.lockable().tables);
      relations.addAll(source.lockable().relations);
    }
    return new Lockable(tables, relations, null);
  }

  Lockable withRelation(Relation relation, NameResolver resolver) {
    List<RelationUse> uses = new ArrayList<>(relations);
    uses.addFirst(new RelationUse(relation, resolver));
    return new Lockable(tables, uses, restriction);
  }

  Lockable asNullable() {
    return tables.isEmpty()
        ? this
        : new Lockable(
            List.of(), List.of(), "cannot be applied to the nullable side of an outer join");
  }
}
