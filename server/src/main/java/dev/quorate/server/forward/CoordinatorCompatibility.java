package dev.quorate.server.forward;

import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.type.Resources;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a statement from a coordinator of an older release, if that would ignore part of the
 * session's state. State that is not listed here needs a coordinator of this release.
 */
final class CoordinatorCompatibility {
  /** The settings that every release applies, or that change no result on the coordinator. */
  private static final Set<String> VERSION_1_SETTINGS =
      Resources.readWords(CoordinatorCompatibility.class, "version-1-settings.txt");

  /** A release that ignores these identifies the same roles by name. */
  private static final Set<String> ROLE_OID_NAMES =
      Set.of(
          SettingsCodec.AUTHENTICATED_USER_OID,
          SettingsCodec.SESSION_USER_OID,
          SettingsCodec.CURRENT_USER_OID);

  private static final Set<String> VERSION_2_NAMES =
      Set.of(SettingsCodec.TEMPORARY_OBJECTS, "session_replication_role");

  private CoordinatorCompatibility() {}

  /** Returns 0A000 if a release with {@code supportedVersion} would misread {@code request}. */
  static @Nullable SqlException findError(
      Request request, SessionSettings settings, int supportedVersion) {
    if (supportedVersion >= ClusterVersion.V3.getNumber()) {
      return null;
    }
    for (Map.Entry<String, String> entry : SettingsCodec.toMaps(settings).getLast().entrySet()) {
      if (getRequiredVersion(entry.getKey(), entry.getValue()).getNumber() > supportedVersion) {
        return createError("this session's " + entry.getKey().toLowerCase(Locale.ROOT));
      }
    }
    SqlStatement statement = request.findStatement();
    return supportedVersion == 1
            && statement != null
            && statement.getSyntaxTree() instanceof DdlStatement definition
            && Trees.findAll(definition, Object.class).stream()
                .anyMatch(CoordinatorCompatibility::mayBeIgnoredAtVersion1)
        ? createError("part of this statement")
        : null;
  }

  /** Those releases report success, and store nothing from which an upgrade could complete it. */
  private static boolean mayBeIgnoredAtVersion1(Object node) {
    return switch (node) {
      // Only the coordinator can tell whether a grantee is the owner, whose privileges it keeps.
      case DdlStatement.Grant grant -> grant.revoke();
      case DdlStatement.AlterRole alteration ->
          alteration.options().stream()
              .anyMatch(option ->
                  option.name().equals("password")
                      && Objects.toString(option.value(), "").isEmpty());
      case ColumnDefinition column -> column.collation() != null;
      case AlterAction.SetColumnType change -> change.collation() != null;
      default -> false;
    };
  }

  private static SqlException createError(String subject) {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the coordinator runs an older release, which could ignore " + subject)
        .with(SqlException.Field.HINT, "Finish the upgrade, or switch over to an upgraded node.");
  }

  private static ClusterVersion getRequiredVersion(String name, String value) {
    SettingDefinition definition = SettingDefinitions.find(name);
    boolean isCustomOrDefault =
        definition == null ? name.contains(".") : definition.defaultValue().equals(value);
    if (isCustomOrDefault
        || VERSION_1_SETTINGS.contains(name)
        || ROLE_OID_NAMES.contains(name)
        // At cluster version 1, the coordinator has executed the SET CONSTRAINTS itself.
        || name.equals(SettingsCodec.CONSTRAINT_MODES)) {
      return ClusterVersion.V1;
    }
    return VERSION_2_NAMES.contains(name) ? ClusterVersion.V2 : ClusterVersion.V3;
  }
}
