package dev.quorate.pgwire;

import static dev.quorate.pgwire.ScramVerifier.MECHANISM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802), with optional channel binding. */
final class ScramExchange {
  private static final String PLAIN_MECHANISM = "SCRAM-SHA-256";
  private static final String BINDING_MECHANISM = "SCRAM-SHA-256-PLUS";
  private static final String BINDING_HEADER = "p=tls-server-end-point,,";
  private static final int NONCE_BYTES = 18;
  private static final SecureRandom RANDOM = new SecureRandom();

  // The library's parser rejects the empty user name that libpq sends.
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("((?:n|y|p=[^,]+),,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final String user;
  private final ScramVerifier verifier;
  private final byte @Nullable [] bindingData;
  private String expectedBinding = "";
  private String nonce = "";
  private String transcript = "";

  /**
   * @param bindingData the hash of the server's certificate, or null without TLS
   */
  ScramExchange(String user, ScramVerifier verifier, byte @Nullable [] bindingData) {
    this.user = user;
    this.verifier = verifier;
    this.bindingData = bindingData;
  }

  List<String> getMechanisms() {
    return bindingData == null
        ? List.of(PLAIN_MECHANISM)
        : List.of(BINDING_MECHANISM, PLAIN_MECHANISM);
  }

  /** Returns the server-first message. */
  String handleClientFirst(String mechanism, String message) {
    if (!getMechanisms().contains(mechanism)) {
      throw ProtocolException.createViolation(
          "client selected an invalid SASL authentication mechanism");
    }
    Matcher matcher = match(CLIENT_FIRST, message);
    String header = matcher.group(1);
    boolean usesBinding = mechanism.equals(BINDING_MECHANISM);
    // "y" claims that the server offered no binding; if it did, the offer was removed in transit.
    boolean isHeaderValid =
        usesBinding
            ? header.equals(BINDING_HEADER)
            : header.startsWith("n") || (header.startsWith("y") && bindingData == null);
    if (!isHeaderValid) {
      throw new ProtocolException(
          ProtocolException.INVALID_AUTHORIZATION, "SCRAM channel binding negotiation error");
    }
    byte[] boundData = usesBinding && bindingData != null ? bindingData : new byte[0];
    byte[] headerBytes = header.getBytes(UTF_8);
    expectedBinding =
        encode(
            ByteBuffer.allocate(headerBytes.length + boundData.length)
                .put(headerBytes)
                .put(boundData)
                .array());
    nonce = matcher.group(3) + encode(createRandomBytes(NONCE_BYTES));
    String serverFirst =
        "r=" + nonce + ",s=" + encode(verifier.salt()) + ",i=" + verifier.iterationCount();
    transcript = matcher.group(2) + "," + serverFirst;
    return serverFirst;
  }

  /** Checks the client's proof, and returns the server-final message. */
  String handleClientFinal(String message) {
    Matcher matcher = match(CLIENT_FINAL, message);
    if (!matcher.group(2).equals(expectedBinding) || !matcher.group(3).equals(nonce)) {
      throw new ProtocolException(
          ProtocolException.INVALID_AUTHORIZATION, "SCRAM channel binding or nonce check failed");
    }
    String authMessage = transcript + "," + matcher.group(1);
    byte[] proof = Base64.getDecoder().decode(matcher.group(4));
    if (!ScramFunctions.verifyClientProof(MECHANISM, proof, verifier.storedKey(), authMessage)) {
      throw new ProtocolException(
          ProtocolException.INVALID_PASSWORD,
          "password authentication failed for user \"" + user + "\"");
    }
    return "v="
        + encode(ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), authMessage));
  }

  private static Matcher match(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw ProtocolException.createViolation("malformed SCRAM message");
    }
    return matcher;
  }

  static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
