package dev.quorate.cli.migrate;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Fills the target's materialized views, whose rows are not replicated. */
final class MaterializedViews {
  private MaterializedViews() {}

  /**
   * Fills the views that the source has filled. One that reads another fails while that is empty,
   * and waits for a later pass. If the source has since emptied the other, that is filled
   * meanwhile.
   */
  static void refreshAll(Relations relations, SqlSession.Factory targetFactory)
      throws SQLException {
    List<String> pending =
        new ArrayList<>(relations.listCommon("relkind = 'm' AND relispopulated"));
    if (pending.isEmpty()) {
      return;
    }
    List<String> emptyViews = relations.listCommon("relkind = 'm' AND NOT relispopulated");
    List<String> unfilledViews = new ArrayList<>(emptyViews);
    try (SqlSession session = targetFactory.open()) {
      session.restoreDatabaseSettings();
      clearViews(session, pending);
      while (!pending.isEmpty()) {
        List<SQLException> errors = new ArrayList<>();
        if (!refreshPending(relations.target(), session, pending, errors)
            && !refreshPending(relations.target(), session, unfilledViews, errors)) {
          throw errors.getFirst();
        }
      }
      clearViews(session, emptyViews);
    }
  }

  /** Removes the views that it fills from {@code names}, and returns whether there were any. */
  private static boolean refreshPending(
      SqlSession lookup, SqlSession session, List<String> names, List<SQLException> errors) {
    return names.removeIf(name -> {
      try {
        refreshView(lookup, session, name);
        return true;
      } catch (SQLException e) {
        errors.add(e);
        return false;
      }
    });
  }

  /** A view's functions can rely on the search path of its owner's sessions. */
  private static void refreshView(SqlSession lookup, SqlSession session, String name)
      throws SQLException {
    String sql =
        lookup.formatDateStyleStatements()
            + formatOwnerDateSettings(lookup, name)
            + "REFRESH MATERIALIZED VIEW "
            + name;
    try {
      session.execute(sql);
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).startsWith("42")) {
        throw e;
      }
      // The lookup needs an empty search path, which the refreshing session does not have.
      List<String> ownerSettings =
          lookup.queryColumn(
              """
              SELECT format('SET LOCAL ROLE %s; SELECT pg_catalog.set_config(''search_path'', %L, true); ',
                relowner::regrole, substr(setting, length('search_path=') + 1))
              FROM pg_class c JOIN pg_db_role_setting ON setrole = relowner, pg_database d, unnest(setconfig) setting
              WHERE c.oid = ?::regclass AND datname = current_database()
                AND setdatabase IN (0, d.oid) AND setting LIKE 'search_path=%'
              ORDER BY setdatabase DESC\
              """,
              name);
      if (ownerSettings.isEmpty()) {
        throw e;
      }
      session.execute(ownerSettings.getFirst() + sql);
    }
  }

  /** Returns statements that give their query the date and time settings of the view's owner. */
  private static String formatOwnerDateSettings(SqlSession lookup, String name)
      throws SQLException {
    return String.join(
        "",
        lookup.queryColumn(
            """
            SELECT format('SET LOCAL %I = %L; ', key, substr(setting, length(key) + 2))
            FROM pg_class c JOIN pg_db_role_setting ON setrole = relowner, pg_database d,
              unnest(setconfig) setting, lower(split_part(setting, '=', 1)) key
            WHERE c.oid = ?::regclass AND datname = current_database()
              AND setdatabase IN (0, d.oid) AND key IN ('timezone', 'datestyle', 'intervalstyle')
            ORDER BY setdatabase\
            """,
            name));
  }

  private static void clearViews(SqlSession session, List<String> names) throws SQLException {
    for (String name : names) {
      session.execute("REFRESH MATERIALIZED VIEW " + name + " WITH NO DATA");
    }
  }
}
