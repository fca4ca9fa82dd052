package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.system.CatalogFunctions.Call;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code has_*_privilege}, {@code pg_has_role} and the functions on {@code aclitem}. */
final class PrivilegeFunctions {
  private static final int MAX_PRIVILEGE_COUNT = 1_000;
  private static final int SYSTEM_COLUMN_COUNT = 6;
  private static final String COLUMN_PRIVILEGES = "arwx";
  private static final String GRANT_OPTION = " WITH GRANT OPTION";
  private static final Pattern ROLE_PRIVILEGE =
      Pattern.compile("(MEMBER|USAGE)( WITH (ADMIN|GRANT) OPTION)?");

  /** The default privileges of an owner, by the object type codes of {@code acldefault}. */
  private static final Map<String, String> OWNER_PRIVILEGES =
      Map.ofEntries(
          Map.entry("r", AclItems.TABLE_PRIVILEGES),
          Map.entry("s", AclItems.SEQUENCE_PRIVILEGES),
          Map.entry("n", AclItems.SCHEMA_PRIVILEGES),
          Map.entry("d", AclItems.DATABASE_PRIVILEGES),
          Map.entry("f", "X"),
          Map.entry("l", "U"),
          Map.entry("T", "U"),
          Map.entry("t", "C"),
          Map.entry("L", "rw"),
          Map.entry("F", "U"),
          Map.entry("S", "U"));

  private static final Map<String, String> PUBLIC_PRIVILEGES =
      Map.of("d", "Tc", "f", "X", "l", "U", "T", "U");

  /**
   * Answers whether {@code role} holds one of {@code privileges}; null if the object's OID is
   * unknown.
   */
  @FunctionalInterface
  private interface Inquiry {
    @Nullable Boolean test(
        ExecutionContext context, Role role, List<Object> object, List<String> privileges);
  }

  private PrivilegeFunctions() {}

  static void defineFunctions(CatalogFunctions functions) {
    List<String> nameOrOid = List.of("text", "oid");
    defineInquiry(
        functions,
        "has_table_privilege",
        nameOrOid,
        (context, role, object, privileges) ->
            testRelation(context, role, object, privileges, AclItems.TABLE_PRIVILEGES));
    defineInquiry(functions, "has_sequence_privilege", nameOrOid, PrivilegeFunctions::testSequence);
    Inquiry columnInquiry =
        (context, role, object, privileges) ->
            testRelation(context, role, object, privileges, COLUMN_PRIVILEGES);
    defineInquiry(functions, "has_any_column_privilege", nameOrOid, columnInquiry);
    defineInquiry(
        functions,
        "has_column_privilege",
        List.of("text, text", "text, int2", "oid, text", "oid, int2"),
        columnInquiry);
    defineInquiry(functions, "has_function_privilege", nameOrOid, PrivilegeFunctions::testRoutine);
    defineInquiry(functions, "has_schema_privilege", nameOrOid, PrivilegeFunctions::testSchema);
    defineInquiry(functions, "has_database_privilege", nameOrOid, PrivilegeFunctions::testDatabase);
    defineInquiry(functions, "pg_has_role", List.of("name", "oid"), PrivilegeFunctions::testRole);
    functions.define("acldefault(char, oid) aclitem[]", PrivilegeFunctions::createDefaultAcl);
    functions.defineTable(
        "aclexplode(aclitem[]) (grantor oid, grantee oid, privilege_type text, is_grantable bool)",
        PrivilegeFunctions::explodeAcl);
  }

  static Role resolveRole(Catalog catalog, String name) {
    Role role = catalog.findRole(name);
    if (role == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    return role;
  }

  static int resolveColumn(Relation relation, String name) {
    int position = relation.findColumn(name);
    if (position < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" of relation \"" + relation.name() + "\" does not exist");
    }
    return position;
  }

  /** Defines the overloads for the current role, and for a role that is given by name or by OID. */
  private static void defineInquiry(
      CatalogFunctions functions, String name, List<String> objectParameters, Inquiry inquiry) {
    for (String roleParameter : List.of("", "name, ", "oid, ")) {
      for (String objectParameter : objectParameters) {
        functions.define(
            name + "(" + roleParameter + objectParameter + ", text) bool",
            call -> {
              List<Object> arguments = Arrays.asList(call.arguments());
              Role role =
                  roleParameter.isEmpty() ? call.context().getCurrentRole() : getRoleArgument(call);
              List<String> privileges =
                  Texts.splitList((String) arguments.getLast(), ",", MAX_PRIVILEGE_COUNT).stream()
                      .map(word -> word.strip().toUpperCase(Locale.ROOT))
                      .toList();
              return inquiry.test(
                  call.context(),
                  role,
                  arguments.subList(roleParameter.isEmpty() ? 0 : 1, arguments.size() - 1),
                  privileges);
            });
      }
    }
  }

  /**
   * Returns the role of the first argument. {@code public} and an unknown OID hold what everyone
   * does.
   */
  private static Role getRoleArgument(Call call) {
    Role role =
        call.arguments()[0] instanceof String name
            ? name.equals("public") ? null : resolveRole(call.getCatalog(), name)
            : call.findObject(Role.class);
    return role != null ? role : Role.createGroup(Acl.PUBLIC, "public");
  }

  static @Nullable Relation findRelation(ExecutionContext context, Object nameOrOid) {
    return nameOrOid instanceof Long oid
        ? context.getCatalog().find(Relation.class, oid.intValue())
        : context
            .createResolver()
            .resolveRelation(Identifiers.parseQualifiedName((String) nameOrOid));
  }

  private static @Nullable Boolean testRoutine(
      ExecutionContext context, Role role, List<Object> object, List<String> privileges) {
    int oid =
        object.getFirst() instanceof Long number
            ? number.intValue()
            : Procedures.resolveSignature(context, (String) object.getFirst());
    if (Procedures.findName(context, oid) == null) {
      return null;
    }
    Catalog catalog = context.getCatalog();
    RoutineDefinition routine = catalog.find(RoutineDefinition.class, oid);
    return testPrivileges(
        privileges,
        AclItems.ROUTINE_PRIVILEGES,
        catalog.isMember(
            role, routine == null ? Catalog.BOOTSTRAP_ROLE_OID : routine.acl().ownerOid()),
        privilege -> routine == null || catalog.hasPrivilege(role, routine.acl(), privilege));
  }

  private static @Nullable Boolean testSequence(
      ExecutionContext context, Role role, List<Object> object, List<String> privileges) {
    Relation relation = findRelation(context, object.getFirst());
    if (relation != null && !(relation instanceof Sequence)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a sequence");
    }
    return testRelation(context, role, object, privileges, AclItems.SEQUENCE_PRIVILEGES);
  }

  private static @Nullable Boolean testRelation(
      ExecutionContext context,
      Role role,
      List<Object> object,
      List<String> privileges,
      String validCodes) {
    Relation relation = findRelation(context, object.getFirst());
    if (relation == null) {
      return null;
    }
    List<Integer> positions = new ArrayList<>();
    if (object.size() > 1) {
      int number =
          object.getLast() instanceof String column
              ? resolveColumn(relation, column) + 1
              : ((Long) object.getLast()).intValue();
      if (!hasColumn(relation, number)) {
        return null;
      }
      positions.add(number - 1);
    }
    Catalog catalog = context.getCatalog();
    Acl acl = RelationRows.getAcl(catalog, relation);
    return testPrivileges(
        privileges,
        validCodes,
        catalog.isMember(role, acl.ownerOid()),
        privilege ->
            validCodes.equals(COLUMN_PRIVILEGES)
                ? catalog.hasColumnPrivilege(role, acl, privilege, positions)
                : catalog.hasPrivilege(role, acl, privilege));
  }

  /** A negative {@code number} denotes one of PostgreSQL's system columns. */
  private static boolean hasColumn(Relation relation, int number) {
    return number > 0
        ? number <= relation.columns().size() && !relation.columns().get(number - 1).dropped()
        : number < 0 && number >= -SYSTEM_COLUMN_COUNT && !(relation instanceof ViewDefinition);
  }

  private static @Nullable Boolean testSchema(
      ExecutionContext context, Role role, List<Object> object, List<String> privileges) {
    Schema schema =
        object.getFirst() instanceof Long oid
            ? context.getCatalog().find(Schema.class, oid.intValue())
            : context.createResolver().resolveSchema((String) object.getFirst());
    return schema == null
        ? null
        : testPrivileges(
            privileges,
            AclItems.SCHEMA_PRIVILEGES,
            context.getCatalog().isMember(role, schema.acl().ownerOid()),
            privilege -> context.getCatalog().hasSchemaPrivilege(role, schema, privilege));
  }

  private static @Nullable Boolean testDatabase(
      ExecutionContext context, Role role, List<Object> object, List<String> privileges) {
    Catalog catalog = context.getCatalog();
    DatabaseDefinition database = DatabaseRows.findDatabase(catalog, object.getFirst());
    return database == null
        ? null
        : testPrivileges(
            privileges.stream().map(text -> text.replaceFirst("^TEMP\\b", "TEMPORARY")).toList(),
            AclItems.DATABASE_PRIVILEGES,
            catalog.isMember(role, database.acl().ownerOid()),
            privilege -> catalog.hasPrivilege(role, catalog.getDatabaseAcl(database), privilege));
  }

  /** No membership has the admin option, so only a superuser holds it. */
  private static Boolean testRole(
      ExecutionContext context, Role role, List<Object> object, List<String> privileges) {
    Catalog catalog = context.getCatalog();
    int groupOid =
        object.getFirst() instanceof Long oid
            ? oid.intValue()
            : resolveRole(catalog, (String) object.getFirst()).oid();
    boolean isHeld = false;
    for (String text : privileges) {
      if (!ROLE_PRIVILEGE.matcher(text).matches()) {
        throw createUnknownPrivilegeError(text);
      }
      isHeld |= text.endsWith("OPTION") ? role.superuser() : catalog.isMember(role, groupOid);
    }
    return isHeld;
  }

  private static SqlException createUnknownPrivilegeError(String text) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + text + "\"");
  }

  private static boolean testPrivileges(
      List<String> privileges, String validCodes, boolean isOwner, Predicate<Privilege> isGranted) {
    boolean isHeld = false;
    for (String text : privileges) {
      String name = text.replace(GRANT_OPTION, "");
      Privilege privilege =
          Arrays.stream(Privilege.values())
              .filter(candidate ->
                  candidate.name().equals(name) && validCodes.indexOf(candidate.getCode()) >= 0)
              .findFirst()
              .orElseThrow(() -> createUnknownPrivilegeError(text));
      isHeld |= text.endsWith(GRANT_OPTION) ? isOwner : isGranted.test(privilege);
    }
    return isHeld;
  }

  private static ArrayValue createDefaultAcl(Call call) {
    String owner =
        call.getCatalog().find(CatalogObject.class, call.getInt(1)) instanceof Role role
            ? role.name()
            : Integer.toUnsignedString(call.getInt(1));
    List<String> items = new ArrayList<>();
    String publicCodes = PUBLIC_PRIVILEGES.get(call.getText(0));
    if (publicCodes != null) {
      items.add(new AclItems.Item("", publicCodes, owner).toString());
    }
    String ownerCodes = OWNER_PRIVILEGES.get(call.getText(0));
    if (ownerCodes != null) {
      items.add(new AclItems.Item(owner, ownerCodes, owner).toString());
    }
    return ArrayValue.of(items);
  }

  private static List<Object[]> explodeAcl(Call call) {
    List<Object[]> rows = new ArrayList<>();
    for (Object text : ((ArrayValue) call.arguments()[0]).elements()) {
      AclItems.Item item = AclItems.parseItem(String.valueOf(text));
      long grantorOid = resolveRole(call.getCatalog(), item.grantor()).oid();
      long granteeOid =
          item.grantee().isEmpty()
              ? Acl.PUBLIC
              : resolveRole(call.getCatalog(), item.grantee()).oid();
      for (Privilege privilege : Privilege.values()) {
        if (item.privilegeCodes().indexOf(privilege.getCode()) >= 0) {
          rows.add(new Object[] {grantorOid, granteeOid, privilege.name(), false});
        }
      }
    }
    return rows;
  }
}
