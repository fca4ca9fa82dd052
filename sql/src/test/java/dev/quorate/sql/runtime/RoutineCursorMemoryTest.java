package dev.quorate.sql.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

class RoutineCursorMemoryTest extends DatabaseTest {
  @Test
  void closedCursorsLeaveNoUndoActions() {
    session.execute("BEGIN");
    session.execute(
        """
        DO $$ DECLARE c refcursor; BEGIN
          FOR n IN 1..1000 LOOP c := NULL; OPEN c FOR SELECT n; CLOSE c; END LOOP;
        END $$\
        """);

    assertThat(session.getState().countUndoActions()).isEqualTo(1);
  }

  @Test
  void rollbackClosesALaterCursorAfterAnEarlierOneWasClosed() {
    session.execute(
        """
        CREATE FUNCTION probe() RETURNS text LANGUAGE plpgsql AS $$
        DECLARE earlier refcursor := 'earlier'; later refcursor := 'later';
        BEGIN
          OPEN earlier FOR SELECT 1;
          BEGIN
            CLOSE earlier; OPEN later FOR SELECT 2; RAISE division_by_zero;
          EXCEPTION WHEN division_by_zero THEN NULL; END;
          MOVE later;
          RETURN 'open';
        EXCEPTION WHEN invalid_cursor_name THEN RETURN 'closed';
        END $$\
        """);

    assertThat(session.query("SELECT probe()")).containsExactly("closed");
  }
}
