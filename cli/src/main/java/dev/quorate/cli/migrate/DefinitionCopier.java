package dev.quorate.cli.migrate;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;

/** Copies roles, the schema and the database's settings, in the target's open transaction. */
final class DefinitionCopier {
  private static final String NAME = "(?:\"(?:[^\"]|\"\")*+\"|[^\\s\"]++)";
  private static final Pattern ROLE_STATEMENT =
      Pattern.compile("(?:CREATE|ALTER|COMMENT ON) ROLE (" + NAME + ")");

  /** The clauses of a membership that a cluster has no use for. */
  private static final Pattern MEMBERSHIP_CLAUSES =
      Pattern.compile("(?: WITH INHERIT TRUE|, INHERIT TRUE)? GRANTED BY " + NAME + "$");

  private static final int MAX_QUOTED_LENGTH = 120;

  private final SqlSession target;
  private final List<String> refusals = new ArrayList<>();

  private DefinitionCopier(SqlSession target) {
    this.target = target;
  }

  /** Returns a line for each statement that the target has refused. The others have been run. */
  static List<String> copyDefinitions(SourceDatabase database, SqlSession source, SqlSession target)
      throws SQLException, IOException, InterruptedException {
    DefinitionCopier copier = new DefinitionCopier(target);
    boolean isSuperuser = source.queryValue("SHOW is_superuser").equals("on");
    if (!isSuperuser) {
      copier.refusals.add("the passwords of roles are not copied: only a superuser can read them");
    }
    copier.copyRoles(database.dumpRoles(isSuperuser));
    for (String statement : database.dumpSchema()) {
      copier.tryExecute(statement);
    }
    copier.copyDatabase(source);
    return copier.refusals;
  }

  /** A role that the target already has keeps its password and attributes. */
  private void copyRoles(List<String> statements) throws SQLException {
    Set<String> existingNames =
        new HashSet<>(target.queryColumn("SELECT quote_ident(rolname) FROM pg_roles"));
    for (String statement : statements) {
      Matcher role = ROLE_STATEMENT.matcher(statement);
      if (!role.lookingAt() || !existingNames.contains(role.group(1))) {
        tryExecute(MEMBERSHIP_CLAUSES.matcher(statement).replaceFirst(""));
      }
    }
  }

  /** Only a dump that creates the database has its owner, privileges and settings. */
  private void copyDatabase(SqlSession source) throws SQLException {
    String name = target.queryValue("SELECT current_database()");
    for (String statement :
        source.queryColumn(
            """
            WITH d AS (SELECT *, ?::text AS target FROM pg_database WHERE datname = current_database())
            SELECT format('ALTER DATABASE %I OWNER TO %s', target, datdba::regrole) FROM d
            UNION ALL
            SELECT format('REVOKE ALL ON DATABASE %I FROM PUBLIC', target) FROM d
            WHERE datacl IS NOT NULL
            UNION ALL
            SELECT format('GRANT %s ON DATABASE %I TO %s', privilege_type, target,
              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
            FROM d, aclexplode(datacl) WHERE grantee <> datdba
            UNION ALL
            SELECT format('ALTER %s DATABASE %I SET %s TO %s',
              CASE WHEN setrole <> 0 THEN format('ROLE %s IN', setrole::regrole) END, target,
              (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(name, '.')) part),
              CASE WHEN name = 'search_path' AND value <> '""' THEN value ELSE quote_literal(value) END)
            FROM d JOIN pg_db_role_setting ON setdatabase = d.oid, unnest(setconfig) setting,
              split_part(setting, '=', 1) name, substr(setting, length(name) + 2) value\
            """,
            name)) {
      tryExecute(statement);
    }
  }

  private void tryExecute(String statement) throws SQLException {
    target.execute("SAVEPOINT definition");
    try {
      target.execute(statement);
    } catch (PSQLException e) {
      if (MigrateCommand.isTransient(e) || e.getServerErrorMessage() == null) {
        throw e;
      }
      target.execute("ROLLBACK TO definition");
      String start = statement.replaceFirst("(?s) PASSWORD .*", "").replaceAll("\\s+", " ");
      refusals.add(
          "%s: %s"
              .formatted(
                  start.length() > MAX_QUOTED_LENGTH
                      ? start.substring(0, MAX_QUOTED_LENGTH) + "..."
                      : start,
                  e.getServerErrorMessage().getMessage()));
    }
    target.execute("RELEASE definition");
  }
}
