package dev.quorate.cli.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of SCRAM-SHA-256. It keeps the salted password for each salt, as RFC 5802
 * allows; the library's client cannot, since it is built before the salt is known. Thread-safe.
 */
final class ScramClient {
  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int NONCE_LENGTH = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Derivation(String salt, int iterationCount) {}

  private final String password;
  private final Map<Derivation, byte[]> saltedPasswords = new ConcurrentHashMap<>();

  ScramClient(String password) {
    this.password = password;
  }

  /** One login. */
  final class Exchange {
    private final String nonce = ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    private final String mechanism;
    private final String header;
    private final byte[] bindingData;
    private byte @Nullable [] serverKey;
    private String transcript = "n=,r=" + nonce;

    /** {@code bindingData} is the hash of the server's certificate, or empty without TLS. */
    Exchange(byte[] bindingData) {
      this.bindingData = bindingData;
      mechanism = bindingData.length == 0 ? "SCRAM-SHA-256" : "SCRAM-SHA-256-PLUS";
      header = bindingData.length == 0 ? "n,," : "p=tls-server-end-point,,";
    }

    String getMechanism() {
      return mechanism;
    }

    String createClientFirst() {
      return header + transcript;
    }

    String createClientFinal(String serverFirst) throws ScramParseException {
      ServerFirstMessage challenge = ServerFirstMessage.parseFrom(serverFirst, nonce);
      byte[] saltedPassword =
          saltedPasswords.computeIfAbsent(
              new Derivation(challenge.getSalt(), challenge.getIterationCount()),
              ScramClient.this::deriveSaltedPassword);
      byte[] binding =
          ByteBuffer.allocate(header.length() + bindingData.length)
              .put(header.getBytes(US_ASCII))
              .put(bindingData)
              .array();
      String message =
          "c=" + Base64.getEncoder().encodeToString(binding) + ",r=" + challenge.getNonce();
      transcript += "," + serverFirst + "," + message;
      serverKey = ScramFunctions.serverKey(MECHANISM, saltedPassword);
      byte[] clientKey = ScramFunctions.clientKey(MECHANISM, saltedPassword);
      byte[] signature =
          ScramFunctions.clientSignature(
              MECHANISM, ScramFunctions.storedKey(MECHANISM, clientKey), transcript);
      return message
          + ",p="
          + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
    }

    /** Returns whether {@code serverFinal} proves that the server has the password's verifier. */
    boolean verifyServerFinal(String serverFinal) throws ScramParseException {
      byte[] signature = ServerFinalMessage.parseFrom(serverFinal).getVerifier();
      return serverKey != null
          && signature != null
          && ScramFunctions.verifyServerSignature(MECHANISM, serverKey, transcript, signature);
    }
  }

  private byte[] deriveSaltedPassword(Derivation derivation) {
    return ScramFunctions.saltedPassword(
        MECHANISM,
        StringPreparation.POSTGRESQL_PREPARATION,
        password.toCharArray(),
        Base64.getDecoder().decode(derivation.salt()),
        derivation.iterationCount());
  }
}
