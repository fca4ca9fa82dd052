package dev.quorate.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.quorate.server.ClusterSecrets;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;

/**
 * Mutual TLS 1.3 with no certificate to distribute. Every node derives the same P-256 key from the
 * cluster secret, and accepts only a peer that proves that it has this key, or that of another
 * accepted secret. See journal/peer-security.md.
 */
record PeerTls(SslContext clientContext, SslContext serverContext) {
  // The derivation is part of the peer format. It is slow because any client sees the public key,
  // and could test guesses of the secret against it.
  private static final byte[] SALT = "quorate peer key 1".getBytes(US_ASCII);
  private static final int ITERATION_COUNT = 200_000;
  private static final int KEY_BITS = 256;
  private static final String PROTOCOL = "TLSv1.3";

  static PeerTls deriveFrom(ClusterSecrets secrets) {
    try {
      KeyPair keyPair = deriveKeyPair(secrets.own());
      List<PublicKey> acceptedKeys = new ArrayList<>(List.of(keyPair.getPublic()));
      for (String secret : secrets.alsoAccepted()) {
        acceptedKeys.add(deriveKeyPair(secret).getPublic());
      }
      X509Certificate certificate = createCertificate(keyPair.getPublic());
      X509TrustManager trustManager = new PinnedKeyTrustManager(acceptedKeys);
      return new PeerTls(
          SslContextBuilder.forClient()
              .keyManager(keyPair.getPrivate(), certificate)
              .trustManager(trustManager)
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forServer(keyPair.getPrivate(), certificate)
              .trustManager(trustManager)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build());
    } catch (Exception e) {
      throw new IllegalStateException("cannot derive the peer key from the cluster secret", e);
    }
  }

  private static KeyPair deriveKeyPair(String clusterSecret) throws GeneralSecurityException {
    byte[] keyBytes =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(
                new PBEKeySpec(clusterSecret.toCharArray(), SALT, ITERATION_COUNT, KEY_BITS))
            .getEncoded();
    X9ECParameters curve = ECNamedCurveTable.getByName("secp256r1");
    BigInteger scalar =
        new BigInteger(1, keyBytes).mod(curve.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    ECParameterSpec parameters = EC5Util.convertToSpec(curve);
    KeyFactory factory = KeyFactory.getInstance("EC");
    return new KeyPair(
        factory.generatePublic(
            new ECPublicKeySpec(EC5Util.convertPoint(curve.getG().multiply(scalar)), parameters)),
        factory.generatePrivate(new ECPrivateKeySpec(scalar, parameters)));
  }

  /** TLS carries a key only inside a certificate. Its issuer and its dates are never checked. */
  private static X509Certificate createCertificate(PublicKey publicKey) throws Exception {
    CertificateBuilder builder =
        new CertificateBuilder()
            .subject("CN=quorate-peer")
            .notBefore(Instant.EPOCH)
            .notAfter(Instant.parse("9999-12-31T00:00:00Z"));
    return builder
        .copy()
        .publicKey(publicKey)
        .buildIssuedBy(builder.setIsCertificateAuthority(true).buildSelfSigned())
        .getCertificate();
  }

  /** The handshake proves that the peer has the private key of its first certificate. */
  private record PinnedKeyTrustManager(List<PublicKey> acceptedKeys) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      byte[] peerKey = chain[0].getPublicKey().getEncoded();
      if (acceptedKeys.stream().noneMatch(key -> Arrays.equals(peerKey, key.getEncoded()))) {
        throw new CertificateException("the peer has a different key");
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
