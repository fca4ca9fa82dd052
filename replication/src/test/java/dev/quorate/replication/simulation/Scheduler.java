package dev.quorate.replication.simulation;

import java.util.PriorityQueue;

/** The simulated clock. Tasks run in order of time, and then of submission. */
public final class Scheduler {
  private record Task(long timeMillis, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowMillis;
  private long taskCount;

  public long getNowMillis() {
    return nowMillis;
  }

  long getTaskCount() {
    return taskCount;
  }

  public void schedule(long delayMillis, Runnable action) {
    tasks.add(new Task(nowMillis + delayMillis, taskCount++, action));
  }

  /** Runs the next task if it is due by {@code limitMillis}; otherwise advances to the limit. */
  boolean runNext(long limitMillis) {
    if (tasks.isEmpty() || tasks.peek().timeMillis() > limitMillis) {
      nowMillis = limitMillis;
      return false;
    }
    Task task = tasks.remove();
    nowMillis = task.timeMillis();
    task.action().run();
    return true;
  }
}
