package dev.quorate.sql.ddl;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Derives what the catalog stores of a password. The password itself never reaches the log. */
public final class PasswordVerifiers {
  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;

  /** Unicode normalization cannot be interrupted, and is quadratic in a run of combining marks. */
  private static final int MAX_PASSWORD_LENGTH = 16_384;

  private static final String KEY = "[A-Za-z0-9+/]{43}=";
  private static final Pattern VERIFIER =
      Pattern.compile(
          "SCRAM-SHA-256\\$[1-9]\\d{0,6}:(?:[A-Za-z0-9+/]{4}){0,64}[A-Za-z0-9+/]{2}(?:==|[A-Za-z0-9+/][A-Za-z0-9+/=])\\$"
              + KEY
              + ":"
              + KEY);
  private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

  private PasswordVerifiers() {}

  /** Returns the verifier of {@code password}, which may be one already, as psql sends. */
  public static String create(String password) {
    if (VERIFIER.matcher(password).matches()) {
      return password;
    }
    if (MD5_HASH.matcher(password).matches()) {
      throw SqlException.unsupported("an MD5 password");
    }
    if (password.length() > MAX_PASSWORD_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a password can have at most " + MAX_PASSWORD_LENGTH + " characters");
    }
    byte[] salt = ScramFunctions.salt(SALT_BYTES, new SecureRandom());
    byte[] salted = deriveSaltedPassword(SaslPrep.preparePassword(password), salt);
    Base64.Encoder base64 = Base64.getEncoder();
    return "%s$%d:%s$%s:%s"
        .formatted(
            MECHANISM.getName(),
            ITERATION_COUNT,
            base64.encodeToString(salt),
            base64.encodeToString(
                ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted))),
            base64.encodeToString(ScramFunctions.serverKey(MECHANISM, salted)));
  }

  /** The SCRAM library derives this only after a preparation of its own. */
  private static byte[] deriveSaltedPassword(String prepared, byte[] salt) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(new PBEKeySpec(prepared.toCharArray(), salt, ITERATION_COUNT, KEY_BITS))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", e);
    }
  }
}
