package dev.quorate.pgwire;

import static dev.quorate.pgwire.ScramExchange.createRandomBytes;
import static dev.quorate.pgwire.ScramVerifier.MECHANISM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Verifiers for users who have none. An exchange with one runs to its end and fails as it does for
 * a wrong password. Like a real salt, a decoy's is the same on every node and after a restart, so
 * it does not reveal whether the user exists.
 */
public final class ScramDecoys {
  private static final int KEY_BYTES = 32;
  private static final byte[] KEY_SALT = "quorate decoy salt key 1".getBytes(UTF_8);

  /**
   * The derivation is slow because any client sees a salt, and could test guesses of the secret.
   */
  private static final int KEY_ITERATION_COUNT = 200_000;

  private final byte[] key;

  /** With a null {@code clusterSecret}, salts are stable only within this process. */
  public ScramDecoys(@Nullable String clusterSecret) {
    key =
        clusterSecret == null
            ? createRandomBytes(KEY_BYTES)
            : ScramFunctions.saltedPassword(
                MECHANISM,
                StringPreparation.NO_PREPARATION,
                HexFormat.of().formatHex(clusterSecret.getBytes(UTF_8)).toCharArray(),
                KEY_SALT,
                KEY_ITERATION_COUNT);
  }

  /** Returns a verifier that no password matches. */
  public ScramVerifier createVerifier(String user) {
    byte[] salt = ScramFunctions.hmac(MECHANISM, key, user.getBytes(UTF_8));
    return new ScramVerifier(
        ScramVerifier.ITERATION_COUNT,
        Arrays.copyOf(salt, ScramVerifier.SALT_BYTES),
        createRandomBytes(KEY_BYTES),
        createRandomBytes(KEY_BYTES));
  }
}
