package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;

class MessageTranscoderTest {
  @Test
  void convertsCharactersAtEveryChunkBoundary() {
    String text = "a\u00e9\u20ac\ud83d\ude00".repeat(5_000);
    assertThat(transcodeError(text, ISO_8859_1))
        .isEqualTo("a\u00e9\\u20AC\\uD83D\\uDE00".repeat(5_000));
    assertThat(transcodeError(text, Charset.forName("GB18030"))).isEqualTo(text);
  }

  @Test
  void largeErrorDoesNotGrow() {
    int characterCount = 2_000_000;
    String converted = transcodeError("\u20ac".repeat(characterCount) + "end", ISO_8859_1);
    assertThat(converted.length()).isBetween(characterCount, 2 * characterCount);
    assertThat(converted.startsWith("\\u20AC") && converted.endsWith("?end")).isTrue();
  }

  private static String transcodeError(String text, Charset charset) {
    ByteBuf message = Unpooled.buffer();
    int lengthIndex = BackendEncoder.beginMessage(message, 'E');
    message.writeCharSequence(text, UTF_8);
    BackendEncoder.endMessage(message, lengthIndex);
    return MessageTranscoder.transcode(message, charset)
        .skipBytes(1 + Integer.BYTES)
        .toString(charset);
  }
}
