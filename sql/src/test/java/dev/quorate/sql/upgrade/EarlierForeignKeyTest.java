package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.type.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A foreign key from text to regclass, which only earlier releases accept. */
class EarlierForeignKeyTest extends DatabaseTest {
  @BeforeEach
  void createForeignKey() {
    session.execute(
        """
        CREATE TABLE item ();
        CREATE TABLE parent (id regclass PRIMARY KEY);
        CREATE TABLE child (id regclass REFERENCES parent)
        """);
    int childOid = Integer.parseInt(session.query("SELECT 'child'::regclass::oid").getFirst());
    CatalogRecords.replaceText(
        database, childOid, "[" + Types.REGCLASS.getOid(), "[" + Types.TEXT.getOid());
    session.execute("INSERT INTO parent VALUES ('item'); INSERT INTO child VALUES ('item')");
  }

  @Test
  void keyIsEnforced() {
    assertThat(session.query("SELECT pg_typeof(id) FROM child")).containsExactly("text");
    assertThat(session.getSqlState("INSERT INTO child VALUES ('child')")).isEqualTo("23503");
    assertThat(session.getSqlState("DELETE FROM parent")).isEqualTo("23503");
  }

  @Test
  @ExpectedToFail("A rename changes what the child's text denotes, and checks no key")
  void renameLeavesNoOrphan() {
    var _ = session.getSqlState("ALTER TABLE item RENAME TO renamed");

    assertThat(session.query("SELECT id FROM child EXCEPT SELECT id::text FROM parent")).isEmpty();
  }
}
