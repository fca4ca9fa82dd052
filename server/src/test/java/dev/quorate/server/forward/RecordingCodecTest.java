package dev.quorate.server.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.LockSummary;
import dev.quorate.server.execution.ReplayStep;
import dev.quorate.transaction.RowLockSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The arrays are those that a node of cluster version 3 sends and expects. */
class RecordingCodecTest {
  private static final long TAG = Long.MIN_VALUE;

  private final ByteBuf buffer = Unpooled.buffer();

  @Test
  void writesFieldsAsPairs() {
    RecordingCodec.write(buffer, new long[] {7, 70}, new LockSummary(true, 5, 6, 0, 0, null));
    assertThat(ForwardingCodec.readLongs(buffer))
        .containsExactly(7, 70, TAG, 1, TAG + 1, 5, TAG + 2, 6);
  }

  @Test
  void readsFieldsBetweenValues() {
    ForwardingCodec.writeLongs(
        buffer, new long[] {TAG, 1, 7, TAG + 1, -1, 8, TAG + 2, 6, TAG + 3, -3, TAG + 4, 1});
    RecordingCodec.Fields fields = RecordingCodec.read(buffer);
    assertThat(fields.recording().volatileValues()).containsExactly(7, TAG + 1, -1, 8);
    assertThat(fields.recording().locks()).isEqualTo(new LockSummary(true, 0, 6, 0, 0, null));
    assertThat(fields.portalSnapshot()).isEqualTo(new ReplayStep.PortalSnapshot(-2, true));
  }

  @Test
  void keepsARowLockSetWithHashesOfAnySign() {
    LockSummary locks =
        new LockSummary(false, 0, 0, 0, 9, new RowLockSet(Set.of(0, -1), Set.of(7)));
    RecordingCodec.write(buffer, new long[] {7, 70}, locks);
    RecordingCodec.Fields fields = RecordingCodec.read(buffer);
    assertThat(fields.recording().volatileValues()).containsExactly(7, 70);
    assertThat(fields.recording().locks()).isEqualTo(locks);
  }
}
