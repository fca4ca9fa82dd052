package dev.quorate.sql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogCheck;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.control.MemoryLimits;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** An engine over a single-node database. */
public final class TestDatabase implements AutoCloseable {
  private final EmbeddedDatabase storage;
  private final Path directory;
  private final List<Extension> extensions = new ArrayList<>();
  private final CatalogCheck catalogCheck;
  private SqlEngine engine;
  private SqlEngine idleEngine;
  private Runnable sideTransactionListener = () -> {};
  private Duration clockOffset = Duration.ZERO;

  public TestDatabase(Path directory) {
    this(directory, ClusterVersion.NEWEST);
  }

  public TestDatabase(Path directory, ClusterVersion version) {
    this(directory, version, MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()));
  }

  public TestDatabase(Path directory, ClusterVersion version, MemoryLimits limits) {
    this.directory = directory;
    storage = EmbeddedDatabase.open(directory.resolve("data"), limits);
    engine = createEngine();
    if (version != ClusterVersion.V1) {
      raiseClusterVersion(version);
    }
    catalogCheck = new CatalogCheck(storage);
  }

  public void raiseClusterVersion() {
    raiseClusterVersion(ClusterVersion.NEWEST);
  }

  public void raiseClusterVersion(ClusterVersion version) {
    Transaction transaction = storage.begin(Isolation.READ_COMMITTED);
    engine.raiseClusterVersion(transaction, version);
    transaction.commit().join();
  }

  /** Runs the migration as a new coordinator would, and returns the lines that it logged. */
  public List<String> migrate() {
    List<String> lines = new ArrayList<>();
    engine.getUnindexedRowScans().reset();
    engine
        .createMigration(
            () -> storage.getDatabase().beginReadOnly(Isolation.SERIALIZABLE),
            this::beginSideTransaction,
            lines::add)
        .run();
    return lines;
  }

  public TestSession connect() {
    return connect(Catalog.BOOTSTRAP_ROLE_NAME);
  }

  public TestSession connect(String user) {
    return new TestSession(this, user);
  }

  /** It checks no privilege, as a login does. */
  public TestSession connectTo(String databaseName, String user) {
    try (TestSession session = connect()) {
      String oid =
          session
              .query("SELECT oid FROM pg_database WHERE datname = '" + databaseName + "'")
              .getFirst();
      return new TestSession(this, user, Integer.parseInt(oid));
    }
  }

  public EmbeddedDatabase getStorage() {
    return storage;
  }

  public SqlEngine getEngine() {
    return engine;
  }

  public long countLockWaiters() {
    return storage.getCoordinator().listLocks().stream().filter(lock -> !lock.granted()).count();
  }

  /** Shifts the timestamps of later transactions. */
  public void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  /** Runs {@code listener} before each side transaction begins. */
  public void setSideTransactionListener(Runnable listener) {
    sideTransactionListener = listener;
  }

  long readClock() {
    return DateTimes.fromInstant(Instant.now().plus(clockOffset));
  }

  /** Ends the term and drops every cache, as a failover to another node does. */
  public void failOver() {
    storage.restartTerm();
    catalogCheck.restartFollower();
    engine = createEngine();
  }

  /** Replaces the engine by one that also has {@code extension}. */
  public void addExtension(Extension extension) {
    extensions.add(extension);
    engine = createEngine();
  }

  /** Alternates between two engines, each of which must then read the other's schema changes. */
  public void switchEngine() {
    SqlEngine previous = engine;
    engine = idleEngine == null ? createEngine() : idleEngine;
    idleEngine = previous;
  }

  @Override
  public void close() {
    try {
      catalogCheck.assertEqualsStoredCatalog(storage, engine);
    } finally {
      storage.close();
    }
  }

  private SqlEngine createEngine() {
    return new SqlEngine(
        directory.resolve("temporary"),
        this::beginSideTransaction,
        () -> storage.beginReadOnly(Isolation.SERIALIZABLE),
        extensions);
  }

  private Transaction beginSideTransaction() {
    sideTransactionListener.run();
    return storage.begin(Isolation.READ_COMMITTED);
  }
}
