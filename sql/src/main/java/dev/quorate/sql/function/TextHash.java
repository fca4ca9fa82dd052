package dev.quorate.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * {@code hashtext} and {@code hashtextextended}: Bob Jenkins's lookup3 hash with PostgreSQL's
 * initial state. Applications derive advisory lock keys and shard numbers from these exact values.
 */
final class TextHash {
  private static final int BLOCK_SIZE = 12;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private TextHash() {}

  /** Returns the 64-bit hash. With {@code seed} 0, its low half is the 32-bit hash. */
  static long computeHash(String text, long seed) {
    byte[] bytes = text.getBytes(UTF_8);
    int[] state = new int[3];
    Arrays.fill(state, 0x9e3779b9 + bytes.length + 3_923_095);
    if (seed != 0) {
      state[0] += (int) (seed >>> Integer.SIZE);
      state[1] += (int) seed;
      mixState(state);
    }
    int tailStart = bytes.length - bytes.length % BLOCK_SIZE;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_SIZE;
      // In the last, partial block the low byte of the third word is skipped.
      int position = index >= tailStart && offset >= 8 ? offset + 1 : offset;
      state[position / 4] += (bytes[index] & 0xff) << (8 * (position % 4));
      if (offset == BLOCK_SIZE - 1) {
        mixState(state);
      }
    }
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int source = state[(step + 1) % 3];
      state[(step + 2) % 3] =
          (state[(step + 2) % 3] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[step]);
    }
    return (long) state[1] << Integer.SIZE | Integer.toUnsignedLong(state[2]);
  }

  private static void mixState(int[] state) {
    for (int step = 0; step < MIX_ROTATIONS.length; step++) {
      int source = state[(step + 2) % 3];
      state[step % 3] =
          (state[step % 3] - source) ^ Integer.rotateLeft(source, MIX_ROTATIONS[step]);
      state[(step + 2) % 3] += state[(step + 1) % 3];
    }
  }
}
