package dev.quorate.pgwire;

import com.ongres.scram.common.ScramMechanism;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the server keeps of a SCRAM-SHA-256 password. Checking a proof against it costs two HMACs
 * and a hash; the key derivation runs only on the client.
 */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int ITERATION_COUNT = 4096;
  static final int SALT_BYTES = 16;

  private static final Pattern STORED_FORM =
      Pattern.compile("SCRAM-SHA-256\\$(\\d{1,9}):([^$]+)\\$([^:]+):(.+)");

  /** Parses the form of PostgreSQL's {@code pg_authid.rolpassword}. */
  public static ScramVerifier parse(String storedForm) {
    Matcher matcher = STORED_FORM.matcher(storedForm);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("storedForm is not a SCRAM-SHA-256 verifier");
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        decoder.decode(matcher.group(2)),
        decoder.decode(matcher.group(3)),
        decoder.decode(matcher.group(4)));
  }
}
