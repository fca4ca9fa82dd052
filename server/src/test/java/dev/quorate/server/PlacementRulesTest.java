package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementRulesTest {
  /** A member is its region in upper case and its zone: + is promoted, - is removed, ! is down. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a a b b c-           | zone a would have 2 of the 4
          a a- b b c           | zone b would have 2 of the 4
          a a-! b b c          |
          a a b b c a+         | zone a would have 3 of the 6
          a a b b c! a+        | zone a would have 3 of the 6
          a a b b c c+         |
          a a- b b c a+        |
          a a-! b b c b+       | zone b would have 3 of the 5
          a b b c b+           | zone b would have 3 of the 5
          a a a a+             |
          a a a-               |
          a b+                 |
          a a b- b+            |
          . . .-               |
          Xa Xb Ya Yb Za Xc+   | region X would have 3 of the 6
          Xa Xb Xc Ya Yb Xd+   |
          Xa Ya Za Wa+         |
          X Y Z-               | region X would have 1 of the 2
          """)
  void refusesOnlyAChangeThatAddsADependency(String layout, String expectedViolation) {
    List<NodeStatus.Member> members = new ArrayList<>();
    int promotedId = 0;
    int removedId = 0;
    for (String entry : layout.split(" ", -1)) {
      int nodeId = members.size() + 1;
      promotedId = entry.contains("+") ? nodeId : promotedId;
      removedId = entry.contains("-") ? nodeId : removedId;
      Placement placement =
          new Placement(entry.replaceAll("[^A-Z]", ""), entry.replaceAll("[^a-z]", ""), 0);
      members.add(
          new NodeStatus.Member(
              nodeId,
              "",
              null,
              nodeId != promotedId,
              !entry.contains("!"),
              null,
              null,
              null,
              placement,
              false));
    }

    String violation = PlacementRules.findViolation(members, promotedId, removedId);

    if (expectedViolation == null) {
      assertThat(violation).isNull();
    } else {
      assertThat(violation).startsWith(expectedViolation);
    }
  }
}
