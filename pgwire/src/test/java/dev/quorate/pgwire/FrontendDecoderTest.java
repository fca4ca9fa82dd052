package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FrontendDecoderTest {
  /** Portal p, statement s, binary parameters "ab" and NULL, and results as (text, binary). */
  private static final String BIND_BODY =
      "p\0s\0" + "\0\1\0\1" + "\0\2\0\0\0\2ab\377\377\377\377" + "\0\2\0\0\0\1";

  private static ByteBuf createFrame(char type, String body) {
    return Unpooled.buffer()
        .writeByte(type)
        .writeInt(Integer.BYTES + body.length())
        .writeBytes(body.getBytes(ISO_8859_1));
  }

  @Test
  void decodesBind() {
    var bind = (FrontendMessage.Bind) decode(createFrame('B', BIND_BODY));

    assertThat(bind.portalName()).isEqualTo("p");
    assertThat(bind.statementName()).isEqualTo("s");
    assertThat(bind.parameterFormats().isBinary(1)).isTrue();
    assertThat(bind.parameterValues()).isDeepEqualTo(new byte[][] {{'a', 'b'}, null});
    assertThat(bind.resultFormats().isBinary(0)).isFalse();
    assertThat(bind.resultFormats().isBinary(1)).isTrue();
  }

  @Test
  void consumesNothingUntilTheMessageIsComplete() {
    ByteBuf frame = createFrame('Q', "select 1\0");
    for (int length = 0; length < frame.readableBytes(); length++) {
      ByteBuf prefix = frame.slice(0, length);
      assertThat(decode(prefix)).isNull();
      assertThat(prefix.readerIndex()).isZero();
    }
    assertThat(decode(frame)).isEqualTo(new FrontendMessage.Query("select 1"));
  }

  @Test
  void readsWholeCopyDataMessagesUpToTheLimit() {
    ByteBuf input =
        Unpooled.copiedBuffer(
            createFrame('d', "ab"),
            createFrame('d', ""),
            createFrame('d', "cde"),
            createFrame('c', ""));
    for (int maxBytes = 0; maxBytes <= input.readableBytes(); maxBytes++) {
      ByteBuf rest = input.duplicate();
      assertThat(new String(FrontendDecoder.readCopyData(rest, maxBytes), ISO_8859_1))
          .isEqualTo(maxBytes < 7 ? "" : maxBytes < 20 ? "ab" : "abcde");
      assertThat(rest.readerIndex())
          .isEqualTo(maxBytes < 7 ? 0 : maxBytes < 12 ? 7 : maxBytes < 20 ? 12 : 20);
    }
  }

  @Test
  void refusesAnOversizedMessageFromItsHeader() {
    ByteBuf header = Unpooled.buffer().writeByte('Q').writeInt(Integer.MAX_VALUE);

    assertThatThrownBy(() -> decode(header))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void reportsInvalidUtf8AndAcceptsAnEncodedReplacementCharacter() {
    var malformed = (FrontendMessage.Malformed) decode(createFrame('Q', "\377\0"));

    assertThat(malformed.error().getSqlState()).isEqualTo("22021");
    assertThat(decode(createFrame('Q', "\357\277\275\0")))
        .isEqualTo(new FrontendMessage.Query(Character.toString(0xFFFD)));
  }

  @Test
  void mutatedBodyNeverDesynchronizesTheStream() {
    Random random = new Random(1);
    int malformedCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      char[] body = BIND_BODY.substring(0, random.nextInt(BIND_BODY.length() + 1)).toCharArray();
      for (int count = random.nextInt(3); count > 0 && body.length > 0; count--) {
        body[random.nextInt(body.length)] = (char) random.nextInt(256);
      }
      char type = "QPBDECSHdcfF".charAt(random.nextInt(12));
      ByteBuf input = createFrame(type, new String(body)).writeBytes(createFrame('S', ""));

      if (decode(input) instanceof FrontendMessage.Malformed) {
        malformedCount++;
      }
      assertThat(decode(input)).isEqualTo(FrontendMessage.Signal.SYNC);
    }
    assertThat(malformedCount).isBetween(1, 99_999);
  }

  private static @Nullable FrontendMessage decode(ByteBuf input) {
    return FrontendDecoder.decode(input, StandardCharsets.UTF_8);
  }
}
