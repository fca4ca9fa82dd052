package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.OptionParser.createOption;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses role options, {@code GRANT} and {@code REVOKE}. */
final class RoleParser {
  private static final Set<String> ATTRIBUTES =
      Set.of("superuser", "createdb", "createrole", "inherit", "login", "replication", "bypassrls");

  private RoleParser() {}

  static String parseRole(TokenStream tokens) {
    if (tokens.accept("current_user") || tokens.accept("current_role")) {
      return DdlStatement.CURRENT_USER;
    }
    if (tokens.accept("session_user")) {
      return DdlStatement.SESSION_USER;
    }
    tokens.require(tokens.peek().isLabel());
    Position position = tokens.getPosition();
    String name = tokens.parseWordOrString();
    if (name.equals("none")) {
      throw position.attachTo(
          new SqlException(SqlState.RESERVED_NAME, "role name \"none\" is reserved"));
    }
    return name;
  }

  static DdlStatement parseCreateRole(TokenStream tokens, boolean impliesLogin) {
    tokens.require(tokens.peek().isLabel());
    String name = tokens.parseWordOrString();
    List<Option> options = new ArrayList<>(parseOptions(tokens, true));
    if (impliesLogin && options.stream().noneMatch(option -> option.name().equals("login"))) {
      options.add(createOption("login", "true", Position.NONE));
    }
    return new DdlStatement.CreateRole(name, List.copyOf(options));
  }

  static List<Option> parseOptions(TokenStream tokens, boolean isCreate) {
    tokens.accept("with");
    Map<String, Option> options = new LinkedHashMap<>();
    while (!tokens.isAtStatementEnd()) {
      tokens.require(
          isCreate || !(tokens.isAt("in") || tokens.isAt("role") || tokens.isAt("admin")));
      Option option = parseOption(tokens);
      if (options.put(option.name(), option) != null) {
        throw tokens.createSyntaxError("conflicting or redundant options");
      }
    }
    return List.copyOf(options.values());
  }

  static DdlStatement parseGrantOrRevoke(TokenStream tokens) {
    boolean revoke = tokens.expectEither("revoke", "grant");
    boolean option =
        revoke
            && (tokens.accept("grant", "option", "for") || tokens.accept("admin", "option", "for"));
    List<DdlStatement.ColumnPrivilege> columnPrivileges = new ArrayList<>();
    List<String> privileges = parsePrivileges(tokens, columnPrivileges);
    if (!tokens.accept("on")) {
      refuseColumns(columnPrivileges, "a role");
      List<String> grantees = parseGrantees(tokens, revoke);
      return new DdlStatement.GrantRole(
          revoke, privileges, grantees, parseGrantEnd(tokens, revoke, "admin") || option, false);
    }
    boolean allInSchema = tokens.accept("all");
    ObjectKind kind = allInSchema ? parsePluralKind(tokens) : parseTargetKind(tokens);
    if (allInSchema) {
      tokens.expect("in", "schema");
    }
    if (kind != ObjectKind.TABLE) {
      refuseColumns(columnPrivileges, "a " + kind.toString().toLowerCase(Locale.ROOT));
    }
    boolean namesRoutines = !allInSchema && kind.isRoutine();
    List<RoutineStatement.Signature> routines =
        namesRoutines ? tokens.parseList(() -> RoutineParser.parseSignature(tokens)) : List.of();
    List<QualifiedName> objects =
        namesRoutines
            ? List.of()
            : tokens.parseList(
                () -> ObjectParser.parseObjectName(tokens, allInSchema ? ObjectKind.SCHEMA : kind));
    List<String> grantees = parseGrantees(tokens, revoke);
    DdlStatement.Grant grant =
        new DdlStatement.Grant(
            revoke,
            privileges,
            List.copyOf(columnPrivileges),
            kind,
            allInSchema,
            objects,
            grantees,
            parseGrantEnd(tokens, revoke, "grant") || option);
    return namesRoutines ? new RoutineStatement.Grant(grant, routines) : grant;
  }

  /** Parses what follows {@code ALTER GROUP groupName}. */
  static DdlStatement parseGroupMembers(TokenStream tokens, String groupName) {
    boolean revoke = tokens.expectEither("drop", "add");
    tokens.expect("user");
    return new DdlStatement.GrantRole(revoke, List.of(groupName), parseRoles(tokens), false, true);
  }

  /** Parses what follows {@code ALTER DEFAULT PRIVILEGES}. */
  static DdlStatement parseDefaultPrivileges(TokenStream tokens) {
    List<String> roles = List.of(DdlStatement.CURRENT_USER);
    List<QualifiedName> schemas = List.of();
    while (tokens.isAt("for") || tokens.isAt("in")) {
      if (tokens.accept("in", "schema")) {
        schemas = tokens.parseList(() -> ObjectParser.parseObjectName(tokens, ObjectKind.SCHEMA));
      } else {
        tokens.expect("for");
        tokens.expectEither("role", "user");
        roles = parseRoles(tokens);
      }
    }
    boolean revoke = tokens.expectEither("revoke", "grant");
    boolean option = revoke && tokens.accept("grant", "option", "for");
    List<DdlStatement.ColumnPrivilege> columnPrivileges = new ArrayList<>();
    List<String> privileges = parsePrivileges(tokens, columnPrivileges);
    refuseColumns(columnPrivileges, "a default privilege");
    tokens.expect("on");
    ObjectKind kind =
        tokens.accept("schemas")
            ? ObjectKind.SCHEMA
            : tokens.accept("types") ? ObjectKind.TYPE : parsePluralKind(tokens);
    List<String> grantees = parseGrantees(tokens, revoke);
    option |= parseGrantEnd(tokens, revoke, "grant");
    return new DdlStatement.AlterDefaultPrivileges(
        roles,
        new DdlStatement.Grant(
            revoke,
            privileges,
            List.copyOf(columnPrivileges),
            kind,
            true,
            schemas,
            grantees,
            option));
  }

  /** Parses what follows {@code DROP}. */
  static DdlStatement parseDropOwned(TokenStream tokens) {
    return new DdlStatement.DropOwned(parseOwners(tokens), ObjectParser.parseCascade(tokens));
  }

  static DdlStatement parseReassignOwned(TokenStream tokens) {
    tokens.expect("reassign");
    List<String> roles = parseOwners(tokens);
    tokens.expect("to");
    return new DdlStatement.ReassignOwned(roles, parseRole(tokens));
  }

  private static List<String> parseOwners(TokenStream tokens) {
    tokens.expect("owned", "by");
    return tokens.parseList(() -> parseRole(tokens));
  }

  /** Returns no privileges for {@code ALL}. Those with columns go to {@code columnPrivileges}. */
  private static List<String> parsePrivileges(
      TokenStream tokens, List<DdlStatement.ColumnPrivilege> columnPrivileges) {
    if (tokens.accept("all")) {
      tokens.accept("privileges");
      if (tokens.isAt("(")) {
        columnPrivileges.add(
            new DdlStatement.ColumnPrivilege(List.of(), tokens.parseOptionalNameList()));
      }
      tokens.require(tokens.isAt("on"));
      return List.of();
    }
    List<String> privileges = new ArrayList<>();
    do {
      boolean isReserved =
          tokens.isAt("select") || tokens.isAt("references") || tokens.isAt("create");
      String privilege = isReserved ? tokens.next().text() : tokens.parseName();
      if (tokens.isAt("(")) {
        columnPrivileges.add(
            new DdlStatement.ColumnPrivilege(List.of(privilege), tokens.parseOptionalNameList()));
      } else {
        privileges.add(privilege);
      }
    } while (tokens.accept(","));
    return List.copyOf(privileges);
  }

  private static void refuseColumns(
      List<DdlStatement.ColumnPrivilege> columnPrivileges, String targetName) {
    if (!columnPrivileges.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "column names are not valid for " + targetName);
    }
  }

  private static Option parseOption(TokenStream tokens) {
    Position position = tokens.getPosition();
    if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
      return createOption(
          "password", tokens.accept("null") ? null : tokens.parseString(), position);
    }
    if (tokens.accept("connection", "limit")) {
      return createOption("connection_limit", Long.toString(tokens.parseSignedLong()), position);
    }
    if (tokens.accept("valid", "until")) {
      return createOption("valid_until", tokens.parseString(), position);
    }
    if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
      return new Option("in_role", null, parseRoles(tokens), position);
    }
    if (tokens.isAt("role") || tokens.isAt("user") || tokens.isAt("admin")) {
      return new Option(
          tokens.next().is("admin") ? "admin" : "role", null, parseRoles(tokens), position);
    }
    String word = tokens.peek().getSyntax();
    boolean enabled = !word.startsWith("no");
    String attribute = enabled ? word : word.substring(2);
    tokens.require(ATTRIBUTES.contains(attribute));
    tokens.next();
    return createOption(attribute, Boolean.toString(enabled), position);
  }

  private static List<String> parseRoles(TokenStream tokens) {
    return tokens.parseList(() -> {
      tokens.accept("group");
      return parseRole(tokens);
    });
  }

  private static ObjectKind parsePluralKind(TokenStream tokens) {
    for (ObjectKind kind : List.of(ObjectKind.FUNCTION, ObjectKind.PROCEDURE, ObjectKind.ROUTINE)) {
      if (tokens.accept(kind.name().toLowerCase(Locale.ROOT) + "s")) {
        return kind;
      }
    }
    return tokens.expectEither("tables", "sequences") ? ObjectKind.TABLE : ObjectKind.SEQUENCE;
  }

  private static ObjectKind parseTargetKind(TokenStream tokens) {
    boolean hasKeyword = tokens.isAt("table") || tokens.isAt("foreign") || tokens.peek(1).isName();
    return hasKeyword ? ObjectParser.parseKind(tokens, "a privilege on") : ObjectKind.TABLE;
  }

  private static List<String> parseGrantees(TokenStream tokens, boolean revoke) {
    tokens.expect(revoke ? "from" : "to");
    return parseRoles(tokens);
  }

  /** Parses the last clauses, and returns whether there was {@code WITH optionKind OPTION}. */
  private static boolean parseGrantEnd(TokenStream tokens, boolean revoke, String optionKind) {
    boolean option = !revoke && tokens.accept("with", optionKind, "option");
    tokens.refuse("granted", "GRANTED BY");
    if (revoke) {
      ObjectParser.parseCascade(tokens);
    }
    return option;
  }
}
