package dev.quorate.sql.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  private static final byte COMMENTS_KIND = 6;

  @Test
  void earlierBuildsReadTimeZoneDataAsNoComments() throws IOException {
    byte[] encoded = CatalogCodec.encode(TimeZoneData.LOCAL);

    assertThat(encoded[1]).isEqualTo(COMMENTS_KIND);
    assertThat(new ObjectMapper().readValue(encoded, 2, encoded.length - 2, Comment[].class))
        .isEmpty();
    assertThat(CatalogCodec.getKind(encoded)).isEqualTo(TimeZoneData.class);
  }
}
