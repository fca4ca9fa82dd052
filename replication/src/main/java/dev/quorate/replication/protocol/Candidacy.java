package dev.quorate.replication.protocol;

import dev.quorate.replication.LogPosition;
import java.util.Comparator;

/** What a vote request shows of its candidate. Every node orders two of them alike. */
record Candidacy(int nodeId, LogPosition logEnd) {
  /** The better one is greater. */
  static final Comparator<Candidacy> ORDER =
      Comparator.comparing(Candidacy::logEnd)
          .thenComparing(Candidacy::nodeId, Comparator.reverseOrder());
}
