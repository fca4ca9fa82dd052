package dev.quorate.server.forward;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.type.Resources;
import java.util.Locale;
import java.util.Map;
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
      Set.of(
          SettingsCodec.TEMPORARY_OBJECTS,
          SettingsCodec.CONSTRAINT_MODES,
          "session_replication_role");

  private CoordinatorCompatibility() {}

  /** Returns 0A000 if a release with {@code supportedVersion} would misread {@code settings}. */
  static @Nullable SqlException findError(SessionSettings settings, int supportedVersion) {
    if (supportedVersion >= ClusterVersion.NEWEST.getNumber()) {
      return null;
    }
    for (Map.Entry<String, String> entry : SettingsCodec.toMaps(settings).getLast().entrySet()) {
      if (getRequiredVersion(entry.getKey(), entry.getValue()).getNumber() > supportedVersion) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the coordinator runs an older release, which would ignore this session's "
                    + entry.getKey().toLowerCase(Locale.ROOT))
            .with(
                SqlException.Field.HINT,
                "Switch over to an upgraded node, or use another session.");
      }
    }
    return null;
  }

  private static ClusterVersion getRequiredVersion(String name, String value) {
    SettingDefinition definition = SettingDefinitions.find(name);
    boolean isCustomOrDefault =
        definition == null ? name.contains(".") : definition.defaultValue().equals(value);
    if (isCustomOrDefault || VERSION_1_SETTINGS.contains(name) || ROLE_OID_NAMES.contains(name)) {
      return ClusterVersion.V1;
    }
    return VERSION_2_NAMES.contains(name) ? ClusterVersion.V2 : ClusterVersion.NEWEST;
  }
}
