package dev.quorate.sql;

import dev.quorate.sql.builtin.AdvisoryLockFunctions;
import dev.quorate.sql.builtin.IdempotencyKeys;
import dev.quorate.sql.builtin.SequenceFunctions;
import dev.quorate.sql.builtin.SessionFunctions;
import dev.quorate.sql.builtin.TransactionFunctions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.ObjectNames;
import dev.quorate.sql.type.DataType;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The extensions that every engine has. */
final class BuiltInExtensions {
  static final ObjectNames OBJECT_NAMES =
      new ObjectNames() {
        @Override
        public long resolveName(ExecutionContext context, DataType aliasType, String name) {
          throw SqlException.unsupported(aliasType.getName() + " input");
        }

        @Override
        public @Nullable String findName(ExecutionContext context, DataType aliasType, long oid) {
          return null;
        }
      };

  private BuiltInExtensions() {}

  static List<Extension> prependTo(List<Extension> extensions) {
    List<Extension> all = new ArrayList<>();
    all.add(new SessionFunctions());
    all.add(new SequenceFunctions());
    all.add(new TransactionFunctions());
    all.add(new AdvisoryLockFunctions());
    all.add(new IdempotencyKeys(InstantSource.system()));
    all.addAll(extensions);
    return all;
  }
}
