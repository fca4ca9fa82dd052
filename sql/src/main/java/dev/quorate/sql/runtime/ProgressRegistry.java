package dev.quorate.sql.runtime;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The progress of the COPY statements and index builds that run on one node. It is thread-safe. */
public final class ProgressRegistry {
  /**
   * The state of one task. Its JSON form is part of peer format V4.
   *
   * @param indexOid 0 for COPY
   * @param totalRowCount an estimate for the phase
   */
  public record Report(
      int processId,
      int roleOid,
      int databaseOid,
      String command,
      int tableOid,
      int indexOid,
      String phase,
      long totalRowCount,
      long doneRowCount,
      long excludedRowCount,
      long byteCount) {}

  public static final String WAITING_PHASE = "waiting for writers before build";
  public static final String SCANNING_PHASE = "building index: scanning table";
  public static final String LOADING_PHASE = "building index: loading tuples in tree";
  public static final String INDEX_VALIDATION_PHASE = "index validation: scanning index";
  public static final String TABLE_VALIDATION_PHASE = "index validation: scanning table";

  /** Is listed until it is closed. */
  public final class Task implements AutoCloseable {
    private final int processId;
    private final int roleOid;
    private final int databaseOid;
    private final String command;
    private final int tableOid;
    private final int indexOid;
    private final AtomicLong doneRowCount = new AtomicLong();
    private final AtomicLong excludedRowCount = new AtomicLong();
    private final AtomicLong byteCount = new AtomicLong();
    private volatile String phase = "initializing";
    private volatile long totalRowCount;

    private Task(ExecutionContext context, String command, int tableOid, int indexOid) {
      processId = context.getSession().getProcessId();
      roleOid = context.getSecurity().getSessionRole().oid();
      databaseOid = context.getCatalog().getDatabaseOid();
      this.command = command;
      this.tableOid = tableOid;
      this.indexOid = indexOid;
    }

    public void startPhase(String newPhase, long rowCount) {
      doneRowCount.set(0);
      totalRowCount = rowCount;
      phase = newPhase;
    }

    public void addRows(long count) {
      doneRowCount.addAndGet(count);
    }

    public void addExcludedRow() {
      excludedRowCount.incrementAndGet();
    }

    public void addBytes(long count) {
      byteCount.addAndGet(count);
    }

    private Report createReport() {
      long doneCount = doneRowCount.get();
      return new Report(
          processId,
          roleOid,
          databaseOid,
          command,
          tableOid,
          indexOid,
          phase,
          Math.max(totalRowCount, doneCount),
          doneCount,
          excludedRowCount.get(),
          byteCount.get());
    }

    @Override
    public void close() {
      tasks.remove(this);
    }
  }

  private final Set<Task> tasks = ConcurrentHashMap.newKeySet();

  /** Lists a task of the statement that runs in {@code context}. */
  public static Task startTask(
      ExecutionContext context, String command, int tableOid, int indexOid) {
    ProgressRegistry registry = context.getEnvironment().progress();
    Task task = registry.new Task(context, command, tableOid, indexOid);
    registry.tasks.add(task);
    return task;
  }

  public List<Report> listReports() {
    return tasks.stream().map(Task::createReport).toList();
  }
}
