package dev.quorate.server.session;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Makes one socket drop every packet that it receives, as in a partition. */
final class PacketFilter {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final short BPF_RET = 6;

  private PacketFilter() {}

  static void setDropping(Channel channel, boolean isDropping) {
    try (Arena arena = Arena.ofConfined()) {
      // The filter's one instruction returns how many bytes of the packet to keep.
      MemorySegment instruction = arena.allocate(Long.BYTES, Long.BYTES);
      instruction.set(ValueLayout.JAVA_SHORT, 0, BPF_RET);
      instruction.set(ValueLayout.JAVA_INT, Integer.BYTES, isDropping ? 0 : Integer.MAX_VALUE);
      ByteBuffer program = ByteBuffer.allocateDirect(16).order(ByteOrder.nativeOrder());
      program.putShort(0, (short) 1).putLong(8, instruction.address());
      channel
          .config()
          .setOption(
              new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, 16),
              program);
    }
  }
}
