package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text form of access privileges: {@code grantee=privileges/grantor}. */
final class AclItems {
  static final String TABLE_PRIVILEGES = "arwdDxt";
  static final String SEQUENCE_PRIVILEGES = "rwU";
  static final String DATABASE_PRIVILEGES = "CTc";
  static final String SCHEMA_PRIVILEGES = "UC";
  static final String ROUTINE_PRIVILEGES = "X";

  private static final String ROLE_PATTERN = "(\"(?:[^\"]|\"\")*+\"|\\w*)";
  private static final Pattern ITEM = Pattern.compile(ROLE_PATTERN + "=(\\w*)/" + ROLE_PATTERN);

  /** An item whose {@code grantee} is empty for {@code PUBLIC}. */
  record Item(String grantee, String privilegeCodes, String grantor) {
    @Override
    public String toString() {
      return quoteRole(grantee) + "=" + privilegeCodes + "/" + quoteRole(grantor);
    }
  }

  private AclItems() {}

  /**
   * Returns the items of {@code acl}, or null, which stands for the default, if it has no change.
   */
  static @Nullable ArrayValue formatAcl(Catalog catalog, Acl acl, String ownerPrivileges) {
    return acl.hasDefaultPrivileges() ? null : formatItems(catalog, acl, ownerPrivileges);
  }

  /** Is {@link #formatAcl} for a routine, which by default every role may execute. */
  static @Nullable ArrayValue formatRoutineAcl(Catalog catalog, Acl acl) {
    Acl implicit =
        DefaultPrivileges.createImplicitAcl(
            acl.ownerOid(), DefaultPrivileges.ANY_SCHEMA, DefaultPrivileges.Target.FUNCTIONS);
    return acl.equals(implicit) ? null : formatItems(catalog, acl, ROUTINE_PRIVILEGES);
  }

  static ArrayValue formatItems(Catalog catalog, Acl acl, String ownerPrivileges) {
    String owner = catalog.get(Role.class, acl.ownerOid()).name();
    List<String> items = new ArrayList<>();
    String ownerCodes =
        formatCodes(
            Arrays.stream(Privilege.values())
                .filter(privilege ->
                    ownerPrivileges.indexOf(privilege.getCode()) >= 0
                        ? acl.isHeldBy(acl.ownerOid(), privilege)
                        : acl.getGranted(acl.ownerOid()).contains(privilege)));
    if (!ownerCodes.isEmpty()) {
      items.add(new Item(owner, ownerCodes, owner).toString());
    }
    acl.grants()
        .forEach((granteeOid, privileges) -> {
          if (granteeOid != acl.ownerOid()) {
            String grantee = getGranteeName(catalog, granteeOid);
            // The default ACL of a routine or a database starts with PUBLIC.
            items.add(
                grantee.isEmpty()
                        && List.of(ROUTINE_PRIVILEGES, DATABASE_PRIVILEGES)
                            .contains(ownerPrivileges)
                    ? 0
                    : items.size(),
                new Item(grantee, formatCodes(privileges.stream()), owner).toString());
          }
        });
    return ArrayValue.of(items);
  }

  /** Is {@link #formatAcl} for a database, to which by default every role may connect. */
  static @Nullable ArrayValue formatDatabaseAcl(Catalog catalog, DatabaseDefinition database) {
    Acl acl = catalog.getDatabaseAcl(database);
    return acl.equals(DatabaseDefinition.createDefaultAcl(acl.ownerOid()))
        ? null
        : formatItems(catalog, acl, DATABASE_PRIVILEGES);
  }

  private static String getGranteeName(Catalog catalog, int oid) {
    return oid == Acl.PUBLIC ? "" : catalog.get(Role.class, oid).name();
  }

  private static String formatCodes(Stream<Privilege> privileges) {
    return privileges
        .sorted()
        .map(privilege -> String.valueOf(privilege.getCode()))
        .collect(Collectors.joining());
  }

  static Item parseItem(String text) {
    Matcher matcher = ITEM.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type aclitem: \"" + text + "\"");
    }
    return new Item(unquoteRole(matcher.group(1)), matcher.group(2), unquoteRole(matcher.group(3)));
  }

  private static String quoteRole(String name) {
    return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String unquoteRole(String text) {
    return text.startsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : text;
  }
}
