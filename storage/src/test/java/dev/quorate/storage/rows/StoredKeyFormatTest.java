package dev.quorate.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The internal keys in row files have the bytes that the releases up to 8459effd wrote. */
class StoredKeyFormatTest {
  @Test
  void keyOfPendingDeletionsIsUnchanged() {
    assertThat(PendingDeletions.KEY).asHexString().isEqualTo("FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF");
  }

  @Test
  void keyOfARowWidthIsUnchanged() {
    assertThat(WideRows.encodeKey(0x0100004001L))
        .asHexString()
        .isEqualTo("FFFFFFFFFFFFFFFF0000000100004001");
  }
}
