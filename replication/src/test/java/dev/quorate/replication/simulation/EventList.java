package dev.quorate.replication.simulation;

import dev.quorate.replication.LogEvent;
import java.util.ArrayList;
import java.util.List;

/** Consecutive log events, addressed by LSN. */
final class EventList {
  private final List<LogEvent> events = new ArrayList<>();
  private long firstLsn = 1;

  EventList copy() {
    EventList copy = new EventList();
    copy.events.addAll(events);
    copy.firstLsn = firstLsn;
    return copy;
  }

  long getFirstLsn() {
    return firstLsn;
  }

  long getLastLsn() {
    return firstLsn + events.size() - 1;
  }

  boolean contains(long lsn) {
    return lsn >= firstLsn && lsn <= getLastLsn();
  }

  LogEvent get(long lsn) {
    return events.get((int) (lsn - firstLsn));
  }

  List<LogEvent> getAll() {
    return events;
  }

  void append(LogEvent event) {
    if (event.getLsn() != getLastLsn() + 1) {
      throw new AssertionError(event + " is appended after LSN " + getLastLsn());
    }
    events.add(event);
  }

  void truncateAfter(long lsn) {
    events.subList(toBoundedIndex(lsn + 1), events.size()).clear();
  }

  void trimBefore(long lsn) {
    int count = toBoundedIndex(lsn);
    events.subList(0, count).clear();
    firstLsn += count;
  }

  void reset(long nextLsn) {
    events.clear();
    firstLsn = nextLsn;
  }

  private int toBoundedIndex(long lsn) {
    return Math.clamp(lsn - firstLsn, 0, events.size());
  }
}
