package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected values are those of libpq 18. */
@SuppressWarnings("UnicodeEscape") // The characters are invisible or look alike.
class SaslPrepTest {
  @ParameterizedTest
  @CsvSource({
    "a\u00a0b, a b",
    "a\u200bb, a b",
    "I\u00adX, IX",
    "\u2168, IX",
    "e\u0301, \u00e9",
    "\ufb1d, \u05d9\u05b4"
  })
  void mapsAndNormalizes(String password, String expected) {
    assertThat(SaslPrep.preparePassword(password)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u00ad",
        "\u2168\ud83d\ude00",
        "x\u1d2c",
        "\ud83c\udd30x",
        "a\tb\u2168",
        "a\u0340",
        "\u0627\u2460",
        "\u0627\u2168\u0627"
      })
  void leavesAProhibitedPasswordUnchanged(String password) {
    assertThat(SaslPrep.preparePassword(password)).isEqualTo(password);
  }
}
