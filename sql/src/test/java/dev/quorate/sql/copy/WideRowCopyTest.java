package dev.quorate.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

class WideRowCopyTest extends DatabaseTest {
  @Test
  void copiesARowWhoseTextExceedsTheLimitOfAStoredRow() {
    session.execute("CREATE TABLE document (body bytea)");
    session.execute("INSERT INTO document VALUES (convert_to(repeat('x', 33 << 20), 'UTF8'))");
    byte[] text = session.execute("COPY document TO STDOUT").copyOutput.toByteArray();
    session.execute("TRUNCATE document");
    session.copyIn("COPY document FROM STDIN", text);
    assertThat(session.query("SELECT length(body) >> 20 FROM document")).containsExactly("33");
  }
}
