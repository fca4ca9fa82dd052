package dev.quorate.transaction.locks;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges that waiting batches are about to lock. Without a claim, new transactions keep
 * locking rows ahead of a batch, which then waits for one client after another. A claim delays only
 * a transaction's first lock, so no one waits for the delayed, and it expires, so it excludes no
 * one. It is thread-safe. See journal/range-claims.md.
 */
final class RangeClaims {
  static final long LIFETIME_MILLIS = 1_000;

  @SuppressWarnings("ArrayRecordComponent") // A claim is found by its identity.
  private record Claim(byte[] from, byte[] to, CompletableFuture<Void> end) {}

  private final List<Claim> claims = new CopyOnWriteArrayList<>();

  /** Claims the keys between {@code from} and {@code to}, until the result completes. */
  CompletableFuture<Void> claim(byte[] from, byte[] to) {
    Claim claim = new Claim(from, to, new CompletableFuture<>());
    claims.add(claim);
    var _ = claim.end().thenRun(() -> claims.remove(claim));
    return claim.end().completeOnTimeout(null, LIFETIME_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the end of a claim on {@code key}, or null if there is none. */
  @Nullable CompletableFuture<?> findClaimEnd(byte[] key) {
    if (claims.isEmpty()) {
      return null;
    }
    for (Claim claim : claims) {
      if (Arrays.compareUnsigned(claim.from(), key) < 0
          && Arrays.compareUnsigned(key, claim.to()) < 0) {
        return claim.end();
      }
    }
    return null;
  }
}
