package dev.quorate.sql;

import dev.quorate.sql.builtin.AdvisoryLockFunctions;
import dev.quorate.sql.builtin.IdempotencyKeys;
import dev.quorate.sql.builtin.Notifications;
import dev.quorate.sql.builtin.SequenceFunctions;
import dev.quorate.sql.builtin.SessionFunctions;
import dev.quorate.sql.builtin.TransactionFunctions;
import dev.quorate.sql.plpgsql.CursorFunctions;
import dev.quorate.sql.plpgsql.PlpgsqlLanguage;
import dev.quorate.sql.routine.SqlLanguage;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.ObjectNames;
import dev.quorate.sql.runtime.RoutineLanguage;
import dev.quorate.sql.system.SystemCatalogs;
import dev.quorate.sql.system.SystemObjectNames;
import dev.quorate.sql.system.TemporaryStorageFunctions;
import java.util.ArrayList;
import java.util.List;

/** The extensions that every engine has. */
final class BuiltInExtensions {
  static final ObjectNames OBJECT_NAMES = new SystemObjectNames();

  static final List<RoutineLanguage> LANGUAGES = List.of(new SqlLanguage(), new PlpgsqlLanguage());

  private BuiltInExtensions() {}

  static List<Extension> prependTo(List<Extension> extensions) {
    List<Extension> all = new ArrayList<>();
    all.add(new SessionFunctions());
    all.add(new SequenceFunctions());
    all.add(new TransactionFunctions());
    all.add(new Notifications());
    all.add(new AdvisoryLockFunctions());
    all.add(new IdempotencyKeys());
    all.add(new TemporaryStorageFunctions());
    all.add(new CursorFunctions());
    all.add(new SystemCatalogs());
    all.addAll(extensions);
    return all;
  }
}
