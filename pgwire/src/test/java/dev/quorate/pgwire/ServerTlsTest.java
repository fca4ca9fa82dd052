package dev.quorate.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerTlsTest {
  @TempDir Path directory;

  @Test
  void loadsACertificateWithItsKey() throws Exception {
    X509Bundle bundle = createBundle();

    try (ServerTls tls = load(bundle, bundle)) {
      assertThat(tls.getBindingData())
          .isEqualTo(
              MessageDigest.getInstance("SHA-256").digest(bundle.getCertificate().getEncoded()));
    }
  }

  @Test
  void loadsOneFileWithTheCertificateAndTheKey() throws Exception {
    X509Bundle bundle = createBundle();
    String certificate = bundle.getCertificatePEM();
    String key = bundle.getPrivateKeyPEM();

    for (String content : List.of(certificate + key, key + certificate)) {
      Path file = Files.writeString(directory.resolve("combined"), content);
      try (ServerTls tls = ServerTls.load(file, file)) {
        assertThat(tls.getExpiry()).isEqualTo(bundle.getCertificate().getNotAfter().toInstant());
      }
    }
  }

  @Test
  void expiresWithTheFirstCertificateOfItsChain() throws Exception {
    Instant expiry = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    CertificateBuilder builder = new CertificateBuilder().ecp256().setIsCertificateAuthority(true);
    X509Bundle issuer = builder.subject("CN=issuer").notAfter(expiry).buildSelfSigned();
    X509Bundle leaf =
        builder.subject("CN=db1").notAfter(expiry.plus(Duration.ofDays(30))).buildIssuedBy(issuer);

    try (ServerTls tls =
        ServerTls.load(
            Files.writeString(
                directory.resolve("chain"), leaf.getCertificatePEM() + issuer.getCertificatePEM()),
            Files.writeString(directory.resolve("key"), leaf.getPrivateKeyPEM()))) {
      assertThat(tls.getExpiry()).isEqualTo(expiry);
    }
  }

  @Test
  void loadsAKeyOfTheLargestNistCurve() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(521);
    KeyPair keys = generator.generateKeyPair();
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=db2")
            .publicKey(keys.getPublic())
            .buildIssuedBy(createBundle());
    String keyText = Base64.getMimeEncoder().encodeToString(keys.getPrivate().getEncoded());

    try (ServerTls tls =
        ServerTls.load(
            Files.writeString(directory.resolve("certificate"), leaf.getCertificatePEM()),
            Files.writeString(
                directory.resolve("key"),
                "-----BEGIN PRIVATE KEY-----\n" + keyText + "\n-----END PRIVATE KEY-----\n"))) {
      assertThat(tls.getExpiry()).isEqualTo(leaf.getCertificate().getNotAfter().toInstant());
    }
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() {
    assertThatThrownBy(() -> load(createBundle(), createBundle()))
        .hasMessageContaining("the key is not that of CN=db1");
  }

  private static X509Bundle createBundle() throws Exception {
    return new CertificateBuilder()
        .subject("CN=db1")
        .ecp256()
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private ServerTls load(X509Bundle certificateSource, X509Bundle keySource) throws IOException {
    return ServerTls.load(
        Files.writeString(directory.resolve("certificate"), certificateSource.getCertificatePEM()),
        Files.writeString(directory.resolve("key"), keySource.getPrivateKeyPEM()));
  }
}
