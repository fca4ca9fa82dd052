package dev.quorate.sql.binder;

import dev.quorate.sql.planner.BoundTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What FOR UPDATE locks in a query or an item of FROM.
 *
 * @param restriction if not null, why it cannot be locked; it continues "FOR UPDATE ..."
 */
record Lockable(List<BoundTable> tables, @Nullable String restriction) {
  static final Lockable NONE = new Lockable(List.of(), null);

  static Lockable forbid(String construct) {
    return new Lockable(List.of(), "is not allowed with " + construct);
  }

  static Lockable combine(List<Source> sources) {
    List<BoundTable> tables = new ArrayList<>();
    for (Source source : sources) {
      if (source.lockable().restriction != null) {
        return source.lockable();
      }
      tables.addAll(source.lockable().tables);
    }
    return new Lockable(tables, null);
  }

  Lockable asNullable() {
    return tables.isEmpty()
        ? this
        : new Lockable(List.of(), "cannot be applied to the nullable side of an outer join");
  }
}
