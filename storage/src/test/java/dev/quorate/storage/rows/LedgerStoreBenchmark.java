package dev.quorate.storage.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Prints one follower's storage CPU time for each ledger transaction: all of the writes, and a
 * quarter of the reads. Arguments: an empty directory, the shipment count, the transaction count,
 * the memory in MiB, and the random bytes in each manifest of 300. See journal/row-store-layout.md.
 */
public final class LedgerStoreBenchmark {
  private static final int GROUP_SIZE = 320;
  private static final int SHIPMENTS_PER_ACCOUNT = 110;
  private static final byte[] MANIFEST = ";pallet,standard,dry".repeat(15).getBytes(US_ASCII);

  private enum Table {
    INVENTORY(1),
    ACCOUNT(2),
    SHIPMENT(3),
    SHIPMENT_CUSTOMER(4),
    EVENT(5),
    ENTRY(6);

    private final int id;

    Table(int id) {
      this.id = id;
    }

    byte[] encodeKey(long... columns) {
      ByteBuffer key = ByteBuffer.allocate(Keys.TABLE_PREFIX_BYTES + columns.length * Long.BYTES);
      key.put((byte) 1).putInt(id).asLongBuffer().put(columns);
      return key.array();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Double> totals = new TreeMap<>();
  private final RowStore store;
  private final int shipmentCount;
  private final int accountCount;
  private final int randomByteCount;
  private RowBatch batch = new RowBatch();
  private long nextShipmentId = 1_000_000_000_000L;

  private LedgerStoreBenchmark(RowStore store, int shipmentCount, int randomByteCount) {
    this.store = store;
    this.shipmentCount = shipmentCount;
    this.randomByteCount = randomByteCount;
    accountCount = shipmentCount / SHIPMENTS_PER_ACCOUNT;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int transactionCount = Integer.parseInt(arguments[2]);
    try (RowStore store = RowStore.open(directory, Long.parseLong(arguments[3]) << 20)) {
      LedgerStoreBenchmark benchmark =
          new LedgerStoreBenchmark(
              store, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[4]));
      benchmark.loadTables();
      benchmark.runTransactions(transactionCount / 2);
      benchmark.totals.clear();
      benchmark.addThreadMicros(-1);
      benchmark.runTransactions(transactionCount);
      benchmark.addThreadMicros(1);
      benchmark.totals.forEach(
          (name, total) -> System.out.printf("%s=%.3f ", name, total / transactionCount));
      System.out.println("stored_mib=" + (DurableFiles.sumFileSizes(directory) >> 20));
    }
  }

  private void loadTables() {
    for (int id = 0; id < accountCount; id++) {
      loadRow(Table.INVENTORY.encodeKey(id), createRow(16));
      loadRow(Table.ACCOUNT.encodeKey(id), createRow(10));
    }
    for (int id = 0; id < shipmentCount; id++) {
      loadRow(Table.SHIPMENT.encodeKey(id), createShipment());
    }
    for (int id = 0; id < shipmentCount; id++) {
      loadRow(
          Table.SHIPMENT_CUSTOMER.encodeKey(id / SHIPMENTS_PER_ACCOUNT, drawShipmentId()),
          new byte[0]);
    }
    for (int id = 0; id < shipmentCount; id++) {
      loadRow(Table.EVENT.encodeKey(id, 1), createRow(26));
    }
    for (int id = 0; id < 2 * shipmentCount; id++) {
      loadRow(Table.ENTRY.encodeKey(id / 2, id % 2), createRow(22));
    }
    writeBatch();
  }

  private void loadRow(byte[] key, byte[] value) {
    batch.put(key, value);
    if (batch.getSizeBytes() > 1 << 20) {
      writeBatch();
    }
  }

  private void writeBatch() {
    store.write(batch);
    batch = new RowBatch();
  }

  private void runTransactions(int transactionCount) {
    for (int count = 0; count < transactionCount; count += GROUP_SIZE) {
      try (RowSnapshot snapshot = store.createSnapshot()) {
        readGroup(snapshot);
      }
      for (int index = 0; index < GROUP_SIZE / 2; index++) {
        addDispatchAndMove();
      }
      long firstId = random.nextInt(shipmentCount - GROUP_SIZE);
      for (int index = 0; index < GROUP_SIZE * 5 / 12; index++) {
        batch.put(Table.SHIPMENT.encodeKey(firstId + index), createShipment());
      }
      measureCpu("apply", this::writeBatch);
      // A backlog would defer compaction beyond the measurement.
      while (store.getPendingCompactionBytes() > 0) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private void addDispatchAndMove() {
    long id = nextShipmentId++;
    batch.put(Table.SHIPMENT.encodeKey(id), createShipment());
    batch.put(Table.SHIPMENT_CUSTOMER.encodeKey(drawAccountId(), id), new byte[0]);
    batch.put(Table.EVENT.encodeKey(id, 1), createRow(26));
    for (int leg = 0; leg < 2; leg++) {
      batch.put(Table.ENTRY.encodeKey(id, leg), createRow(22));
      batch.put(Table.ACCOUNT.encodeKey(drawAccountId()), createRow(10));
    }
    for (int index = 0; index < 4; index++) {
      batch.put(Table.INVENTORY.encodeKey(drawAccountId()), createRow(16));
    }
    long movedId = drawShipmentId();
    batch.put(Table.SHIPMENT.encodeKey(movedId), createShipment());
    batch.put(Table.EVENT.encodeKey(movedId, id), createRow(26));
  }

  private void readGroup(RowSnapshot snapshot) {
    BiPredicate<byte[], DiskPolicy> exists = (key, policy) -> snapshot.get(key, policy) != null;
    measureReads(
        "hot",
        GROUP_SIZE * 3 / 4,
        () -> (random.nextInt(3) == 0 ? Table.ACCOUNT : Table.INVENTORY).encodeKey(drawAccountId()),
        exists);
    measureReads(
        "late_insert",
        GROUP_SIZE * 3 / 8,
        () -> Table.ENTRY.encodeKey(nextShipmentId - 1 - random.nextInt(100), 2),
        exists.negate());
    measureReads(
        "cold", GROUP_SIZE * 3 / 16, () -> Table.SHIPMENT.encodeKey(drawShipmentId()), exists);
    measureReads(
        "absent",
        GROUP_SIZE / 8,
        () -> Table.EVENT.encodeKey(drawShipmentId(), 2),
        exists.negate());
    measureReads(
        "scan",
        GROUP_SIZE / 16,
        () -> Table.EVENT.encodeKey(drawShipmentId()),
        (from, policy) -> {
          byte[] to = Arrays.copyOf(from, from.length + 1);
          to[from.length] = -1;
          int rowCount = 0;
          try (RowIterator rows = snapshot.iterate(from, to, true, policy)) {
            while (rows.next()) {
              rowCount++;
            }
          }
          return rowCount > 0;
        });
  }

  /** Each read is attempted as on an event loop, and after a miss repeated as on a worker. */
  private void measureReads(
      String name, int readCount, Supplier<byte[]> keys, BiPredicate<byte[], DiskPolicy> read) {
    measureCpu(
        name,
        () -> {
          for (int index = 0; index < readCount; index++) {
            byte[] key = keys.get();
            boolean isCorrect;
            try {
              isCorrect = read.test(key, CacheOnlyPolicy.INSTANCE);
            } catch (CacheOnlyPolicy.DiskReadException _) {
              totals.merge(name + "_misses", 1.0, Double::sum);
              isCorrect = read.test(key, DiskPolicy.ALWAYS);
            }
            if (!isCorrect) {
              throw new AssertionError("wrong result for key " + HexFormat.of().formatHex(key));
            }
          }
        });
  }

  private void measureCpu(String name, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    totals.merge(name + "_us", nanos / 1e3, Double::sum);
  }

  private void addThreadMicros(int sign) throws IOException {
    Map<String, String> namesByThread =
        Map.of(
            "rocksdb:low", "compaction_us", "rocksdb:high", "flush_us", "row-writer", "drain_us");
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        String name = namesByThread.get(Files.readString(task.resolve("comm")).strip());
        if (name != null) {
          long nanos = Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 2)[0]);
          totals.merge(name, sign * nanos / 1e3, Double::sum);
        }
      }
    }
  }

  private long drawShipmentId() {
    return random.nextInt(shipmentCount);
  }

  /** Half of the draws are uniform, and half approximate a Zipf distribution. */
  private long drawAccountId() {
    return random.nextBoolean()
        ? random.nextInt(accountCount)
        : (long) Math.pow(accountCount, random.nextDouble()) - 1;
  }

  private byte[] createRow(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).putInt(random.nextInt(1 << 24)).array();
  }

  private byte[] createShipment() {
    byte[] randomBytes = new byte[randomByteCount];
    random.nextBytes(randomBytes);
    HexFormat hex = HexFormat.of();
    String reference = hex.toHexDigits(random.nextLong()) + hex.toHexDigits(random.nextLong());
    return ByteBuffer.allocate(330)
        .putLong(random.nextLong() >>> 16)
        .put(30, MANIFEST)
        .put(30, reference.getBytes(US_ASCII))
        .put(30, randomBytes)
        .array();
  }
}
