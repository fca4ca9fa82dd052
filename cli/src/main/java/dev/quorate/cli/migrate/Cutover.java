package dev.quorate.cli.migrate;

import dev.quorate.server.subscription.ConnectionString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The steps of the cutover that change one of the databases. */
record Cutover(SqlSession source, SqlSession target) {
  /** Sequences are not replicated. */
  void copySequences() throws SQLException {
    for (String name : listCommonRelations("relkind = 'S'")) {
      List<String> state = source.queryRows("SELECT last_value, is_called FROM " + name).getFirst();
      target.queryRows(
          "SELECT setval(?::regclass, ?::int8, ?::bool)", name, state.get(0), state.get(1));
    }
  }

  /** Fills the views that the source has filled. One that reads another waits for a later pass. */
  void refreshMaterializedViews() throws SQLException {
    List<String> pending = listCommonRelations("relkind = 'm' AND relispopulated");
    while (!pending.isEmpty()) {
      List<String> failed = new ArrayList<>();
      for (String name : pending) {
        try {
          target.execute("REFRESH MATERIALIZED VIEW " + name);
        } catch (SQLException e) {
          failed.add(name);
          if (failed.size() == pending.size()) {
            throw e;
          }
        }
      }
      pending = failed;
    }
  }

  /** Creates a disabled subscription of the source to the target's later changes. */
  void createReverseSubscription(
      String name, ConnectionString targetConnection, List<SourceDatabase.Table> tables)
      throws SQLException {
    if (!target.hasRows("SELECT 1 FROM pg_publication WHERE pubname = ?", name)) {
      target.execute(
          "CREATE PUBLICATION \"%s\" %s"
              .formatted(
                  name,
                  tables.isEmpty()
                      ? ""
                      : tables.stream()
                          .map(SourceDatabase.Table::name)
                          .collect(Collectors.joining(", ", "FOR TABLE ", ""))));
    }
    // The slot of an interrupted cutover would send back what the target has applied since.
    source.execute("DROP SUBSCRIPTION IF EXISTS \"" + name + "\"");
    target.queryRows(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
    source.execute(
        "CREATE SUBSCRIPTION \"%s\" CONNECTION %s PUBLICATION \"%1$s\" WITH (copy_data = false, enabled = false)"
            .formatted(name, source.quoteLiteral(targetConnection.formatParameters())));
  }

  /** Returns whether there is such a subscription. */
  boolean enableReverseSubscription(String name) throws SQLException {
    boolean exists =
        source.hasRows(
            "SELECT 1 FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subname = ? AND datname = current_database()",
            name);
    if (exists) {
      source.execute("ALTER SUBSCRIPTION \"" + name + "\" ENABLE");
    }
    return exists;
  }

  /** Returns a line for each source relation of {@code condition} that the target lacks. */
  List<String> findMissingRelations(String kind, String condition) throws SQLException {
    Set<String> commonNames = new HashSet<>(listCommonRelations(condition));
    return SourceDatabase.listRelations(source, condition).stream()
        .filter(name -> !commonNames.contains(name))
        .map(name -> kind + " " + name + " is not in the cluster")
        .toList();
  }

  /** Returns the source's relations for which {@code condition} holds, if the target has them. */
  List<String> listCommonRelations(String condition) throws SQLException {
    List<String> names = new ArrayList<>();
    for (String name : SourceDatabase.listRelations(source, condition)) {
      if (target.hasRows("SELECT 1 WHERE to_regclass(?) IS NOT NULL", name)) {
        names.add(name);
      }
    }
    return names;
  }
}
