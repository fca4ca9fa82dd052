package dev.quorate.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.quorate.sql.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionStringTest {
  @Test
  void parsesQuotesAndEscapes() {
    ConnectionString parsed =
        ConnectionString.parse(" host = a,b port=1 password='it\\'s $1 \\\\' dbname=x\\ y user=''");

    assertThat(parsed.findPassword()).isEqualTo("it's $1 \\");
    assertThat(parsed.formatParameters())
        .isEqualTo("host='a,b' port='1' password='it\\'s $1 \\\\' dbname='x y'");
  }

  @Test
  void parsesAUri() {
    assertThat(
            ConnectionString.parse("postgres://u:p%40+s@[::1]:7,b/d%3Fx?sslmode=require")
                .formatParameters())
        .isEqualTo(
            "user='u' password='p@+s' host='::1,b' port='7,' dbname='d?x' sslmode='require'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "password=a secret",
        "password=a secret=b",
        "password='secret",
        "socketFactory=secret",
        "sslfactory=secret",
        "passfile=secret",
        "host=/secret",
        "host=a/b?socketFactory=secret",
        "port=1/b?socketFactory=secret",
        "host=a,b,secret port=1,2",
        "postgresql://u:secret/x@h/d",
        "postgresql://u:x@secret@h/d",
        "postgresql://u:secret%@h/d",
        "postgresql://h/d?loggerFile=secret",
        "postgresql://h/d%00secret",
      })
  void refusesTextWithoutQuotingIt(String text) {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> ConnectionString.parse(text))
        .withMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource({
    "sslmode=require, require",
    "sslmode=require sslrootcert=pom.xml, verify-ca",
    "sslmode=require sslrootcert=absent.pem, require",
    "sslmode=verify-full sslrootcert=ca.pem, verify-full",
    "sslrootcert=system, verify-full"
  })
  void verifiesTheServerWhereLibpqDoes(String text, String expectedMode) {
    assertThat(ConnectionString.parse(text).createProperties())
        .containsEntry("sslmode", expectedMode);
  }
}
