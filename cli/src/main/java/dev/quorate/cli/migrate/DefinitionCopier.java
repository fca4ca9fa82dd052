package dev.quorate.cli.migrate;

import dev.quorate.sql.settings.LoginSettings;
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

  private static final Pattern NONINHERITING_ROLE =
      Pattern.compile("ALTER ROLE (" + NAME + ") WITH (?:NO)?SUPERUSER NOINHERIT ");

  private static final Pattern MEMBERSHIP =
      Pattern.compile("GRANT (" + NAME + ") TO (" + NAME + ")");

  /** The clauses of a membership that a cluster has no use for. */
  private static final Pattern MEMBERSHIP_CLAUSES =
      Pattern.compile("(?: WITH INHERIT TRUE|, INHERIT TRUE)? GRANTED BY " + NAME + "$");

  private static final String ADMIN_OPTION = " WITH ADMIN OPTION";

  private static final String QUALIFIED_NAME = "(?:\"[^\"]*+\"|[^\\s\"]++)++";

  private static final Pattern OWNER_CHANGE =
      Pattern.compile("ALTER (?!SCHEMA ).* OWNER TO (" + NAME + ")", Pattern.DOTALL);
  private static final Pattern RESTRICTIVE_POLICY =
      Pattern.compile("CREATE POLICY %s ON %s AS RESTRICTIVE ".formatted(NAME, QUALIFIED_NAME));

  /** The built-in objects that every role may use, which a cluster cannot restrict. */
  private static final Pattern BUILT_IN_REVOCATION =
      Pattern.compile(
          ("REVOKE .* ON (?:LANGUAGE (?:sql|plpgsql)|TABLE %s\\.pg_stat_statements(?:_info)?"
                  + "|(?:TABLE|FUNCTION) (?<schema>pg_catalog|information_schema)\\..*) FROM PUBLIC")
              .formatted("(?:\"[^\"]*+\")*+[^\\s.]*+"),
          Pattern.DOTALL);

  private static final Set<String> UNDEFINED_OBJECT_STATES = Set.of("42P01", "42883");

  private static final Pattern PRIVILEGE_LIST =
      Pattern.compile(
          "(?:ALTER DEFAULT PRIVILEGES FOR ROLE %s (?:IN SCHEMA %1$s )?)?(?:GRANT|REVOKE) ([A-Z,]++) ON "
              .formatted(NAME));

  /** Old rows can violate such a check, and the source has already fired such a trigger. */
  private static final Pattern POSTPONED_STATEMENT =
      Pattern.compile(
          ("ALTER (?:TABLE|DOMAIN) (?:ONLY )?%s\\s++(?:ADD CONSTRAINT %s CHECK .* NOT VALID"
                  + "|(?:ENABLE|ENABLE ALWAYS|ENABLE REPLICA|DISABLE) TRIGGER .*)")
              .formatted(QUALIFIED_NAME, NAME),
          Pattern.DOTALL);

  /** A statement up to its first literal. Any literal can be a password. */
  private static final Pattern STATEMENT_START = Pattern.compile("(?:\"[^\"]*+\"|[^\"'$]++)*+");

  private static final Pattern LITERAL = Pattern.compile("\"[^\"]*+\"|'((?:[^']++|'')*+)'");
  private static final Pattern SECRET_KEYWORD = Pattern.compile("(?i)passw|secret|\\bOPTIONS\\b");
  private static final int MAX_QUOTED_LENGTH = 120;

  /**
   * @param refusals a line for each statement that the target has refused
   * @param postponedStatements accepted, but left for the cutover. The others have been run
   */
  record Result(List<String> refusals, List<String> postponedStatements) {}

  private final SqlSession target;
  private final List<String> refusals = new ArrayList<>();
  private String lastRefusalState = "";
  private boolean hasRefusedRevocation;

  private DefinitionCopier(SqlSession target) {
    this.target = target;
  }

  static Result copyDefinitions(SourceDatabase database, SqlSession source, SqlSession target)
      throws SQLException, IOException, InterruptedException {
    DefinitionCopier copier = new DefinitionCopier(target);
    boolean isSuperuser = source.queryValue("SHOW is_superuser").equals("on");
    if (!isSuperuser) {
      copier.refusals.add("the passwords of roles are not copied: only a superuser can read them");
    }
    copier.copyRoles(database.dumpRoles(isSuperuser));
    List<String> postponedStatements = copier.copySchema(database.dumpSchema());
    String settings = database.readServerSettings();
    copier.copyDatabase(source, isSuperuser ? addCustomSettings(source, settings) : settings);
    if (copier.hasRefusedRevocation) {
      copier.refusals.forEach(System.out::println);
      throw new MigrationException(
          "nothing was changed; every role would keep a privilege on a built-in object: if that is acceptable, grant it to PUBLIC in the source");
    }
    return new Result(copier.refusals, postponedStatements);
  }

  /** Extends the JSON object {@code settings} by those that only the configuration files list. */
  private static String addCustomSettings(SqlSession source, String settings) throws SQLException {
    return source.queryValue(
        """
        SELECT ?::jsonb || coalesce(jsonb_object_agg(name, setting), '{}') FROM pg_file_settings
        WHERE applied AND name LIKE '%.%' AND current_setting(name, true) IS NOT NULL
          AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings)\
        """,
        settings);
  }

  /**
   * A role that the target already has keeps its password, attributes and memberships. It may
   * belong to another service, whose privileges the source's roles must not gain.
   */
  private void copyRoles(List<String> statements) throws SQLException {
    Set<String> existingNames = new HashSet<>(target.queryColumn("SELECT rolname FROM pg_roles"));
    Set<String> noninheritingNames = new HashSet<>();
    for (String statement : statements) {
      Matcher role = ROLE_STATEMENT.matcher(statement);
      Matcher membership = MEMBERSHIP.matcher(statement);
      Matcher noninheriting = NONINHERITING_ROLE.matcher(statement);
      if (noninheriting.lookingAt()) {
        noninheritingNames.add(noninheriting.group(1));
      }
      if (membership.lookingAt()) {
        String grant = MEMBERSHIP_CLAUSES.matcher(statement).replaceFirst("");
        // Before PostgreSQL 16, only the member's attribute says that it does not inherit.
        if (noninheritingNames.contains(membership.group(2))
            && !statement.substring(membership.end()).matches("(?s) WITH [A-Z, ]*INHERIT .*")) {
          refusals.add(grant + ": the member has NOINHERIT, which is not supported");
        } else {
          copyMembership(
              grant,
              unquoteName(membership.group(1)),
              unquoteName(membership.group(2)),
              existingNames);
        }
      } else if (!role.lookingAt() || !existingNames.contains(unquoteName(role.group(1)))) {
        tryExecute(statement);
      }
    }
  }

  private void copyMembership(
      String statement, String group, String member, Set<String> existingNames)
      throws SQLException {
    boolean isExistingGroup = existingNames.contains(group) && !group.startsWith("pg_");
    if (existingNames.contains(member)
        ? target.hasRows("SELECT 1 FROM pg_roles WHERE rolname = ? AND rolsuper", member)
        : !isExistingGroup) {
      // Without the membership, the group's restrictive policies would not apply to the member.
      if (!tryExecute(statement) && statement.endsWith(ADMIN_OPTION)) {
        tryExecute(statement.substring(0, statement.length() - ADMIN_OPTION.length()));
      }
    } else if (!target.hasRows(
        "SELECT 1 FROM pg_roles g, pg_roles m, pg_auth_members WHERE roleid = g.oid AND member = m.oid AND g.rolname = ? AND m.rolname = ?",
        group,
        member)) {
      refusals.add(
          "%s: the cluster already has the role %s; if it is the same one, grant this there"
              .formatted(statement, isExistingGroup ? group : member));
    }
  }

  private static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name;
  }

  /** A cluster lacks that privilege of PostgreSQL 17, which must not cost a role its others. */
  static String removeMaintainPrivilege(String statement) {
    Matcher grant = PRIVILEGE_LIST.matcher(statement);
    if (!grant.lookingAt()) {
      return statement;
    }
    return statement.substring(0, grant.start(1))
        + grant.group(1).replaceFirst(",MAINTAIN$|MAINTAIN,", "")
        + statement.substring(grant.end(1));
  }

  /** Returns the postponed statements. */
  private List<String> copySchema(List<String> statements) throws SQLException, MigrationException {
    List<String> postponed = new ArrayList<>();
    boolean hasPostponedCheck = false;
    for (String statement : statements) {
      if (POSTPONED_STATEMENT.matcher(statement).matches()
          || (hasPostponedCheck && statement.startsWith("COMMENT ON CONSTRAINT "))) {
        postponed.add(statement);
        hasPostponedCheck |= statement.endsWith(" NOT VALID");
      } else if (!tryExecute(removeMaintainPrivilege(statement))) {
        preventAddedAccess(statement);
      }
    }
    List<String> accepted = new ArrayList<>();
    target.execute("SAVEPOINT postponed");
    for (String statement : postponed) {
      if (tryExecute(statement)) {
        accepted.add(statement);
      }
    }
    target.execute("ROLLBACK TO postponed; RELEASE postponed");
    return accepted;
  }

  /** Keeps the omission of the refused {@code statement} from giving a role more access. */
  private void preventAddedAccess(String statement) throws SQLException, MigrationException {
    Matcher owner = OWNER_CHANGE.matcher(statement);
    if (owner.matches()
        && !target.hasRows(
            "SELECT 1 FROM pg_roles WHERE rolname = ?", unquoteName(owner.group(1)))) {
      // No later statement may run, since it could evaluate the object as the superuser.
      refusals.forEach(System.out::println);
      throw new MigrationException(
          "nothing was changed; the last object above would belong to a superuser, since the cluster lacks the role %s: give it another owner in the source"
              .formatted(owner.group(1)));
    }
    Matcher revocation = BUILT_IN_REVOCATION.matcher(statement);
    // The cluster has pg_stat_statements in another schema than the statement names.
    hasRefusedRevocation |=
        revocation.matches()
            && (revocation.group("schema") == null
                || !UNDEFINED_OBJECT_STATES.contains(lastRefusalState));
    Matcher policy = RESTRICTIVE_POLICY.matcher(statement);
    int refusalCount = refusals.size();
    if (policy.lookingAt()) {
      if (tryExecute(policy.group() + "USING (false)")) {
        refusals.set(
            refusalCount - 1,
            refusals.getLast() + "; --skip-refused replaces it by a policy that admits no row");
      } else {
        // The table has been refused too.
        refusals.removeLast();
      }
    }
  }

  /**
   * Only a dump that creates the database has its owner, privileges and settings. The owner can
   * store any text in a setting, so each value is quoted. {@code serverSettings} come first, since
   * the others override them, and leave alone those that the target's database already has.
   */
  private void copyDatabase(SqlSession source, String serverSettings) throws SQLException {
    String inheritedSettings =
        target.queryValue(
            """
            SELECT coalesce(array_agg(name || '=' || value), '{}') FROM (
              SELECT key, key AS name, value FROM json_each_text(?::json)
              UNION ALL SELECT 'DateStyle', ?::text, style FROM concat(
                split_part(coalesce(?::json ->> 'DateStyle', 'ISO'), ',', 1), ',', ?::text) style
              WHERE style <> 'ISO, MDY') inherited
            WHERE lower(key) NOT IN (SELECT lower(split_part(setting, '=', 1))
              FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
              WHERE datname = current_database() AND setrole = 0)\
            """,
            serverSettings,
            LoginSettings.SERVER_DATE_STYLE,
            serverSettings,
            // The driver asks for ISO, so it has the server's field order, whatever the database's.
            source.queryValue("SELECT split_part(current_setting('DateStyle'), ',', 2)"));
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
            (SELECT format('ALTER %s DATABASE %I SET %s TO %s',
              CASE WHEN setrole <> 0 THEN format('ROLE %s IN', setrole::regrole) END, target,
              (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(name, '.')) part),
              CASE WHEN name <> 'search_path' THEN quote_literal(value) ELSE (
                SELECT coalesce(string_agg(
                  quote_literal(coalesce(replace(item[1], '""', '"'), lower(item[2]))), ', '), $$''$$)
                FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^",[:space:]]+)', 'g') item) END)
            FROM d JOIN (SELECT setdatabase, setrole, setconfig FROM pg_db_role_setting
                UNION ALL SELECT NULL, 0, ?::text[]) defaults
              ON setdatabase = d.oid OR (coalesce(setdatabase, 0) = 0 AND setrole = 0),
              unnest(setconfig) setting,
              split_part(setting, '=', 1) name, substr(setting, length(name) + 2) value
            ORDER BY setdatabase NULLS FIRST)\
            """,
            name, inheritedSettings)) {
      tryExecute(statement);
    }
  }

  /** Returns whether the target has accepted {@code statement}. */
  private boolean tryExecute(String statement) throws SQLException {
    target.execute("SAVEPOINT definition");
    try {
      target.execute(statement);
    } catch (PSQLException e) {
      if (MigrateCommand.isTransient(e) || e.getServerErrorMessage() == null) {
        throw e;
      }
      target.execute("ROLLBACK TO definition; RELEASE definition");
      lastRefusalState = String.valueOf(e.getSQLState());
      refusals.add(
          describeRefusal(statement, String.valueOf(e.getServerErrorMessage().getMessage())));
      return false;
    }
    target.execute("RELEASE definition");
    return true;
  }

  /** Returns a line that has no literal of {@code statement}, unless {@code reason} may name it. */
  static String describeRefusal(String statement, String reason) {
    String start = STATEMENT_START.matcher(statement).results().findFirst().orElseThrow().group();
    String line = start.replaceAll("\\s+", " ").strip();
    if (line.length() > MAX_QUOTED_LENGTH || start.length() < statement.length()) {
      line = line.substring(0, Math.min(line.length(), MAX_QUOTED_LENGTH)) + "...";
    }
    if (SECRET_KEYWORD.matcher(statement).find()) {
      for (Matcher literal = LITERAL.matcher(statement); literal.find(); ) {
        String text = literal.group(1);
        if (text != null && !text.isEmpty()) {
          reason = reason.replace(text, "...").replace(text.replace("''", "'"), "...");
        }
      }
    }
    return line + ": " + reason;
  }
}
