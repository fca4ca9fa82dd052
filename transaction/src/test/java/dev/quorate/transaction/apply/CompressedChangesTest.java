package dev.quorate.transaction.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompressedChangesTest {
  private static List<Change> createChanges(int count, IntFunction<byte[]> values) {
    return IntStream.range(0, count)
        .mapToObj(number ->
            Change.put(ByteBuffer.allocate(9).putInt(5, number).array(), values.apply(number)))
        .toList();
  }

  @Test
  void keepsHeaderAndChanges() {
    List<Change> changes =
        createChanges(2_000, number -> ("row " + number).repeat(12).getBytes(UTF_8));
    for (byte[] payload :
        List.of(
            Payload.encodeChanges(changes),
            Payload.encodeCommit(Payload.COMMIT, new LoggedChanges(), changes, Payload.NO_TIME),
            Payload.encodeCommit(Payload.COMMIT, new LoggedChanges(), changes, 77))) {
      ByteBuffer original = ByteBuffer.wrap(payload);
      ByteBuffer compressed =
          ByteBuffer.wrap(Payload.compress(payload, changes.size())).asReadOnlyBuffer();
      List<Change> decoded = new ArrayList<>();
      Payload.decodeChanges(compressed, decoded::add);

      assertThat(compressed.remaining()).isLessThan(payload.length / 3);
      assertThat(Payload.encodeChanges(decoded)).isEqualTo(Payload.encodeChanges(changes));
      assertThat(Payload.getDecodedSize(compressed)).isEqualTo(payload.length);
      assertThat(Payload.getType(compressed)).isEqualTo(Payload.getType(original));
      assertThat(Payload.getCount(compressed)).isEqualTo(Payload.getCount(original));
      assertThat(Payload.getCommitMicros(compressed)).isEqualTo(Payload.getCommitMicros(original));
    }
  }

  @Test
  void boundsApplyWorkForEachLoggedByte() {
    byte[] wideRows = Payload.encodeChanges(createChanges(20, _ -> new byte[10_000]));
    byte[] narrowRows = Payload.encodeChanges(createChanges(4_000, _ -> new byte[40]));

    assertThat(Payload.compress(wideRows, 20).length).isBetween(25_000, 26_000);
    assertThat(Payload.compress(narrowRows, 4_000).length).isBetween(80_000, 81_000);
  }

  @Test
  void leavesIncompressibleChanges() {
    Random random = new Random(1);
    byte[] payload =
        Payload.encodeChanges(
            createChanges(
                200,
                _ -> {
                  byte[] value = new byte[1_000];
                  random.nextBytes(value);
                  return value;
                }));

    assertThat(Payload.compress(payload, 200)).isSameAs(payload);
  }
}
