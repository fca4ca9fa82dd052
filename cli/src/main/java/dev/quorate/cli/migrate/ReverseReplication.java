package dev.quorate.cli.migrate;

import dev.quorate.server.subscription.ConnectionString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The way back: the source's subscription to the target, with its publication and its slot. It
 * stays disabled until the migration ends, since the forward slot would receive what it applies.
 *
 * @param name needs no escaping
 */
record ReverseReplication(String name, SqlSession source, SqlSession target) {
  private static final String FEATURE_NOT_SUPPORTED = "0A000";
  private static final String UNDEFINED_FUNCTION = "42883";

  /** PostgreSQL would log and publish the text of a statement, and so the password in it. */
  private static final String HIDE_STATEMENTS =
      """
      SELECT set_config(name, value, false) FROM pg_settings JOIN (VALUES
        ('log_min_error_statement', 'panic'), ('log_statement', 'none'),
        ('log_min_duration_statement', '-1'), ('log_min_duration_sample', '-1'),
        ('log_transaction_sample_rate', '0'), ('debug_print_parse', 'off'),
        ('debug_print_rewritten', 'off'), ('debug_print_plan', 'off'), ('debug_print_raw_parse', 'off'),
        ('log_statement_stats', 'off'), ('log_parser_stats', 'off'), ('log_min_messages', 'panic'),
        ('track_activities', 'off'), ('pg_stat_statements.track', 'none'), ('pgaudit.log', 'none')
      ) hidden (name, value) USING (name) WHERE setting <> value\
      """;

  boolean hasSubscription() throws SQLException {
    return hasSubscription("true");
  }

  boolean isEnabled() throws SQLException {
    return hasSubscription("subenabled");
  }

  boolean hasPublication() throws SQLException {
    return target.hasRows("SELECT 1 FROM pg_publication WHERE pubname = ?", name);
  }

  /** Returns what would make the source refuse or repeat a change of {@code tables}. */
  List<String> findObstacles(List<SourceDatabase.Table> tables) throws SQLException {
    List<String> obstacles = new ArrayList<>();
    // The subscriber asks for its own encoding. Of the server encodings, only this one differs.
    if (source.hasRows("SELECT 1 WHERE current_setting('server_encoding') = 'EUC_JP'")) {
      obstacles.add(
          "the source has the encoding EUC_JP, to which the cluster converts some characters, such as the wave dash, differently from PostgreSQL");
    }
    List<String> names = tables.stream().map(SourceDatabase.Table::name).toList();
    for (String table :
        SourceDatabase.listRelations(target, "relkind = 'r' AND relpersistence = 'p'")) {
      if (!source.hasRows("SELECT 1 WHERE to_regclass(?) IS NOT NULL", table)) {
        obstacles.add("table " + table + " of the cluster is not in the source: create it there");
      }
    }
    for (String table :
        SourceDatabase.listRelations(
            source,
            """
            relkind = 'r' AND relreplident = 'f'
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)\
            """)) {
      if (names.contains(table) && !hasEquality(table)) {
        obstacles.add(
            "table %s has no key, and a column whose type has no equality, so PostgreSQL cannot apply its updates: add a primary key"
                .formatted(table));
      }
    }
    for (String table :
        SourceDatabase.listRelations(
            source,
            """
            relkind = 'r' AND EXISTS (
              SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R'))\
            """)) {
      obstacles.add(
          "table %s has an ALWAYS or REPLICA trigger, which would fire for changes that already have its effects: run ALTER TABLE %1$s DISABLE TRIGGER for it"
              .formatted(table));
    }
    if (source.getMajorVersion() >= 16) {
      for (String table :
          SourceDatabase.listRelations(
              source,
              """
              relrowsecurity AND relforcerowsecurity
              AND EXISTS (SELECT FROM pg_roles WHERE oid = relowner AND NOT (rolsuper OR rolbypassrls))\
              """)) {
        obstacles.add(
            "table %s forces row-level security on its owner, so PostgreSQL cannot apply its changes: run ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY"
                .formatted(table));
      }
    }
    return obstacles;
  }

  /** Creates a disabled subscription to the target's later changes, after {@link #dropObjects}. */
  void createObjects(ConnectionString targetConnection) throws SQLException, MigrationException {
    // A list would omit each later table and partition.
    target.execute("CREATE PUBLICATION \"" + name + "\" FOR ALL TABLES");
    String publications = "\"" + name + "\"";
    if (tryPublishParents()) {
      publications += ", \"" + getParentPublicationName() + "\"";
    }
    // Slot names are cluster-wide, and another database can have been migrated with this name.
    String slotName =
        target.hasRows("SELECT 1 FROM pg_replication_slots WHERE slot_name = ?", name)
            ? getAlternativeSlotName()
            : name;
    source.execute(HIDE_STATEMENTS);
    source.execute(
        "CREATE SUBSCRIPTION \"%s\" CONNECTION %s PUBLICATION %s WITH (copy_data = false, enabled = false, slot_name = '%s')"
            .formatted(
                name,
                source.quoteLiteral(targetConnection.formatParameters()),
                publications,
                slotName));
    if (listSlots().isEmpty()) {
      source.execute("DROP SUBSCRIPTION \"" + name + "\"");
      throw new MigrationException("--reverse leads to another database than the migrated one");
    }
  }

  /** Drops what an unfinished cutover has left, whose slot would send applied changes back. */
  void dropObjects() throws SQLException {
    if (hasSubscription()) {
      source.execute("ALTER SUBSCRIPTION \"" + name + "\" SET (slot_name = NONE)");
      source.execute("DROP SUBSCRIPTION \"" + name + "\"");
    }
    for (String slotName : listSlots()) {
      target.queryRows("SELECT pg_drop_replication_slot(?)", slotName);
    }
    target.execute(
        "DROP PUBLICATION IF EXISTS \"%s\", \"%s\"".formatted(name, getParentPublicationName()));
  }

  /**
   * PostgreSQL refuses the TRUNCATE of a table unless it also names each partitioned table that
   * refers to it. Below cluster version 5, a node could send such a publication's rows by the root.
   */
  private boolean tryPublishParents() throws SQLException {
    List<String> parents =
        SourceDatabase.listRelations(
            target,
            "relkind = 'p' AND c.oid IN (SELECT conrelid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0)");
    if (parents.isEmpty()
        || source.getMajorVersion() < 13
        || !target.hasRows(
            "SELECT 1 WHERE (quorate_status()::json ->> 'cluster_version')::int >= 5")) {
      return false;
    }
    target.execute(
        "CREATE PUBLICATION \"%s\" FOR TABLE %s WITH (publish = 'truncate', publish_via_partition_root = true)"
            .formatted(getParentPublicationName(), String.join(", ", parents)));
    return true;
  }

  private String getParentPublicationName() {
    return name.replaceFirst("_reverse$", "_parents");
  }

  void enableSubscription() throws SQLException {
    source.execute("ALTER SUBSCRIPTION \"" + name + "\" ENABLE");
  }

  /** Returns the slots of this database that have one of the two names. */
  List<String> listSlots() throws SQLException {
    return target.queryColumn(
        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND slot_name IN (?, ?)",
        name,
        getAlternativeSlotName());
  }

  private String getAlternativeSlotName() throws SQLException {
    return target.queryValue(
        "SELECT left(?, 52) || '_' || oid FROM pg_database WHERE datname = current_database()",
        name);
  }

  private boolean hasSubscription(String condition) throws SQLException {
    return source.hasRows(
        "SELECT 1 FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subname = ? AND datname = current_database() AND "
            + condition,
        name);
  }

  private boolean hasEquality(String table) throws SQLException {
    try {
      source.execute("SELECT DISTINCT NULL::" + table + " WHERE false");
      return true;
    } catch (SQLException e) {
      // All columns have an equality, but some can only be sorted, and others only hashed.
      if (FEATURE_NOT_SUPPORTED.equals(e.getSQLState())) {
        return true;
      }
      if (!UNDEFINED_FUNCTION.equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }
}
