package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.MaintenanceTimeout;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The conditions under which a verification or a migration calls users' functions. */
final class MaintenanceTasks {
  private MaintenanceTasks() {}

  /**
   * Runs {@code task} under {@code timeout}, with the database's search path, as far as the owner
   * of {@code table} can trust it: the functions' bodies resolved their names by it when the rows
   * were written.
   */
  static <T extends @Nullable Object> T run(
      ExecutionContext context, Table table, MaintenanceTimeout timeout, Supplier<T> task) {
    SessionState session = context.getSession();
    SessionSettings original = session.getSessionSettings();
    String path = SettingDefaults.resolveSearchPath(context.getCatalog(), table.acl().ownerOid());
    session.setSessionSettings(original.set("search_path", path, true));
    try {
      return timeout.runTask(session, task);
    } finally {
      session.setSessionSettings(original);
    }
  }
}
