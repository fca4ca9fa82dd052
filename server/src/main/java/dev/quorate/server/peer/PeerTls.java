package dev.quorate.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Mutual TLS 1.3 with no certificate to distribute. Every node derives the same Ed25519 key from
 * the cluster secret, and trusts only certificates that this key signed. The provider is the JDK,
 * because the OpenSSL binding does not sign with Ed25519.
 */
record PeerTls(SslContext clientContext, SslContext serverContext) {
  // The derivation is part of the peer format. It is slow because any client sees the public key,
  // and could test guesses of the secret against it.
  private static final byte[] SALT = "quorate peer key 1".getBytes(US_ASCII);
  private static final int ITERATION_COUNT = 200_000;
  private static final int KEY_BITS = 256;
  private static final String PROTOCOL = "TLSv1.3";

  static PeerTls deriveFrom(String clusterSecret) {
    try {
      // The validity is unbounded, so that a wrong clock cannot partition the cluster.
      X509Bundle bundle =
          new CertificateBuilder()
              .subject("CN=quorate-peer")
              .algorithm(CertificateBuilder.Algorithm.ed25519)
              .secureRandom(deriveKeySource(clusterSecret))
              .serial(BigInteger.ONE)
              .notBefore(Instant.EPOCH)
              .notAfter(Instant.parse("9999-12-31T00:00:00Z"))
              .setIsCertificateAuthority(true)
              .buildSelfSigned();
      return new PeerTls(
          SslContextBuilder.forClient()
              .keyManager(bundle.getKeyPair().getPrivate(), bundle.getCertificate())
              .trustManager(bundle.getCertificate())
              .endpointIdentificationAlgorithm(null)
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forServer(bundle.getKeyPair().getPrivate(), bundle.getCertificate())
              .trustManager(bundle.getCertificate())
              .clientAuth(ClientAuth.REQUIRE)
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOL)
              .build());
    } catch (Exception e) {
      throw new IllegalStateException("cannot derive the peer key from the cluster secret", e);
    }
  }

  /** An Ed25519 private key is 32 arbitrary bytes, which its generator takes from this source. */
  private static SecureRandom deriveKeySource(String clusterSecret)
      throws GeneralSecurityException {
    byte[] privateKey =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(
                new PBEKeySpec(clusterSecret.toCharArray(), SALT, ITERATION_COUNT, KEY_BITS))
            .getEncoded();
    return new SecureRandom() {
      @Override
      public void nextBytes(byte[] bytes) {
        System.arraycopy(privateKey, 0, bytes, 0, bytes.length);
      }
    };
  }
}
