package dev.quorate.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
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
      KeyPair keyPair = deriveKeyPair(clusterSecret);
      // The validity is unbounded, so that a wrong clock cannot partition the cluster.
      X509Bundle bundle =
          new CertificateBuilder()
              .subject("CN=quorate-peer")
              .algorithm(CertificateBuilder.Algorithm.ed25519)
              .keyPair(keyPair)
              .notBefore(Instant.EPOCH)
              .notAfter(Instant.parse("9999-12-31T00:00:00Z"))
              .setIsCertificateAuthority(true)
              .buildSelfSigned();
      return new PeerTls(
          SslContextBuilder.forClient()
              .keyManager(keyPair.getPrivate(), bundle.getCertificate())
              .trustManager(bundle.getCertificate())
              .endpointIdentificationAlgorithm(null)
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forServer(keyPair.getPrivate(), bundle.getCertificate())
              .trustManager(bundle.getCertificate())
              .clientAuth(ClientAuth.REQUIRE)
              .sslProvider(SslProvider.JDK)
              .protocols(PROTOCOL)
              .build());
    } catch (Exception e) {
      throw new IllegalStateException("cannot derive the peer key from the cluster secret", e);
    }
  }

  private static KeyPair deriveKeyPair(String clusterSecret) throws GeneralSecurityException {
    byte[] privateKey =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(
                new PBEKeySpec(clusterSecret.toCharArray(), SALT, ITERATION_COUNT, KEY_BITS))
            .getEncoded();
    // An Ed25519 private key is 32 arbitrary bytes. The JDK computes the public key only in its
    // generator, which takes those bytes from a SecureRandom.
    KeyPairGenerator generator = KeyPairGenerator.getInstance("Ed25519");
    generator.initialize(
        NamedParameterSpec.ED25519,
        new SecureRandom() {
          @Override
          public void nextBytes(byte[] bytes) {
            System.arraycopy(privateKey, 0, bytes, 0, bytes.length);
          }
        });
    return generator.generateKeyPair();
  }
}
