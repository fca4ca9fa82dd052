package dev.quorate.cli.migrate;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Matches the relations of both databases, and copies the contents that are not replicated. */
record Relations(SqlSession source, SqlSession target) {
  /** Never moves a sequence back past values that the target may have handed out. */
  void copySequences() throws SQLException {
    for (String name : listCommon("relkind = 'S'")) {
      List<String> state = source.queryRows("SELECT last_value, is_called FROM " + name).getFirst();
      if (!target.hasRows(
          """
          SELECT 1 FROM %s, pg_sequence WHERE seqrelid = ?::regclass AND is_called AND NOT seqcycle
            AND sign(last_value - ?::numeric) = sign(seqincrement::numeric)\
          """
              .formatted(name),
          name,
          state.get(0))) {
        target.queryRows(
            "SELECT setval(?::regclass, ?::int8, ?::bool)", name, state.get(0), state.get(1));
      }
    }
  }

  /** Returns the tables to migrate. */
  List<SourceDatabase.Table> listTables() throws SQLException {
    Set<String> commonNames = new HashSet<>(listCommon("relkind = 'r'"));
    return SourceDatabase.listTables(source).stream()
        .filter(table -> commonNames.contains(table.name()))
        .toList();
  }

  /** Returns a line for each kind of the source's data that would not reach the target. */
  List<String> findOmissions() throws SQLException {
    List<String> omissions = new ArrayList<>(SourceDatabase.findUnpublishedData(source));
    omissions.addAll(findMissingRelations("true"));
    return omissions;
  }

  /**
   * Returns the omissions that precede the source's {@code publicationName}, by their OIDs. They
   * stand for those of the first command, which creates it, if that has not stored them.
   */
  List<String> findInitialOmissions(String publicationName) throws SQLException {
    List<String> omissions = findOmissions();
    String isLater =
        "c.oid > (SELECT oid FROM pg_publication WHERE pubname = %s)"
            .formatted(source.quoteLiteral(publicationName));
    omissions.removeAll(new HashSet<>(findMissingRelations(isLater)));
    return omissions;
  }

  /** Throws for an omission that is not among {@code acceptedOmissions}. */
  void requireNoOmissions(List<String> acceptedOmissions) throws SQLException, MigrationException {
    List<String> omissions = findOmissions();
    omissions.removeAll(new HashSet<>(acceptedOmissions));
    MigrationException.requireNone(
        omissions,
        "create the missing relations in the cluster, or change the source; --skip-refused covers only what the first command has reported");
  }

  /** Returns the source's relations for which {@code condition} holds, if the target has them. */
  List<String> listCommon(String condition) throws SQLException {
    List<String> names = new ArrayList<>();
    for (String name : SourceDatabase.listRelations(source, condition)) {
      if (target.hasRows("SELECT 1 WHERE to_regclass(?) IS NOT NULL", name)) {
        names.add(name);
      }
    }
    return names;
  }

  private List<String> findMissingRelations(String condition) throws SQLException {
    List<String> omissions =
        new ArrayList<>(findMissing("table", "relkind = 'r' AND " + condition));
    omissions.addAll(findMissing("sequence", "relkind = 'S' AND " + condition));
    return omissions;
  }

  private List<String> findMissing(String kind, String condition) throws SQLException {
    Set<String> commonNames = new HashSet<>(listCommon(condition));
    return SourceDatabase.listRelations(source, condition).stream()
        .filter(name -> !commonNames.contains(name))
        .map(name -> kind + " " + name + " is not in the cluster")
        .toList();
  }
}
