package dev.quorate.server.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.ast.DdlStatement.OnCommit;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.settings.ConstraintModes;
import dev.quorate.sql.settings.RoleReference;
import dev.quorate.sql.settings.SessionSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins the text that nodes of older releases write and read. */
class SettingsCodecTest {
  @Test
  void temporaryObjectsAndConstraintModesKeepTheirReleasedForm() {
    List<Map<String, String>> maps =
        List.of(
            Map.of(),
            Map.of("Temporary objects", ";AQI="),
            Map.of("Temporary objects", "20000:DROP;AQI=,Aw==", "Constraint modes", "+<20001>-"));

    SessionSettings settings = SettingsCodec.fromMaps("alice", maps);

    assertThat(settings.temporaryObjects())
        .isEqualTo(
            new TemporaryObjects(
                List.of(new byte[] {1, 2}, new byte[] {3}), Map.of(20_000, OnCommit.DROP)));
    assertThat(settings.constraintModes())
        .isEqualTo(new ConstraintModes(true, Map.of(20_001, false)));
    assertThat(settings.current().getChangedValues()).isEmpty();
    assertThat(SettingsCodec.toMaps(settings)).isEqualTo(maps);
    assertThat(SettingsCodec.toMaps(settings.dropLocalValues()).getLast()).isEqualTo(maps.get(1));
  }

  @Test
  void timeZoneThatThisJdkLacksFailsOnlyItsUses() {
    Map<String, String> values = Map.of("TimeZone", "America/Unreleased");
    List<Map<String, String>> maps = List.of(Map.of(), values, values);

    SessionSettings settings = SettingsCodec.fromMaps("alice", maps);

    assertThat(SettingsCodec.toMaps(settings)).isEqualTo(maps);
    assertThatThrownBy(settings.set("application_name", "other", true).current()::getTimeZone)
        .isInstanceOf(SqlException.class)
        .hasMessage("time zone \"America/Unreleased\" not recognized");
    assertThat(settings.set("TimeZone", "Asia/Tokyo", false).current().getTimeZone())
        .hasToString("Asia/Tokyo");
  }

  @Test
  void roleOidAppliesOnlyToTheNameThatItWasResolvedFor() {
    Map<String, String> resolved = Map.of("role", "a=b", "Current user OID", "a=b=20000");
    Map<String, String> changed = Map.of("role", "a", "Current user OID", "a=b=20000");

    SessionSettings settings =
        SettingsCodec.fromMaps("alice", List.of(Map.of(), resolved, changed));

    assertThat(settings.session().getEnvironment().currentUser())
        .isEqualTo(new RoleReference("a=b", 20_000));
    assertThat(settings.current().getEnvironment().currentUser())
        .isEqualTo(new RoleReference("a", RoleReference.UNRESOLVED));
    assertThat(SettingsCodec.toMaps(settings))
        .containsExactly(Map.of(), resolved, Map.of("role", "a"));
  }
}
