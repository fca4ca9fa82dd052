package dev.quorate.cli.bench;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** What the server told one client, kept so that it can be compared with what the server stored. */
final class CommitHistory {
  /** Two values that identify a row which a committed transaction inserted. */
  record ExpectedRow(long key, long fingerprint) {
    /** Packs two columns as {@code high * 1000000 + low}, as the verifier's queries do. */
    static ExpectedRow of(long key, long high, long low) {
      return new ExpectedRow(key, high * 1_000_000 + low);
    }
  }

  /** Oldest first. A purge removes its shipment from here. */
  final ArrayDeque<ExpectedRow> dispatches = new ArrayDeque<>();

  final ArrayDeque<ExpectedRow> moves = new ArrayDeque<>();
  final ArrayDeque<ExpectedRow> batches = new ArrayDeque<>();

  /** By ID, whether each transaction that met an error nevertheless committed. */
  final Map<Long, Boolean> interruptedTransactions = new HashMap<>();

  /** The commits that got no reply, or one that did not tell their outcome. */
  int uncertainCommitCount;

  /** The commits whose outcome the client never learned. */
  int unresolvedCommitCount;

  void addAll(CommitHistory other) {
    dispatches.addAll(other.dispatches);
    moves.addAll(other.moves);
    batches.addAll(other.batches);
    interruptedTransactions.putAll(other.interruptedTransactions);
    uncertainCommitCount += other.uncertainCommitCount;
    unresolvedCommitCount += other.unresolvedCommitCount;
  }

  /** Returns the net number of shipments, moves and batches that the client's commits added. */
  long getRowCount() {
    return (long) dispatches.size() + moves.size() + batches.size();
  }
}
