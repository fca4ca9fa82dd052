package dev.quorate.server.subscription;

import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.engine.Coordinator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the rows that queued changes will update or delete into the row cache, since those reads
 * would be half of the applying thread's work. No result depends on it, so an outdated mapping is
 * harmless. It is thread-safe.
 */
final class RowPrefetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowPrefetcher.class);
  private static final int MAX_THREAD_COUNT = 4;
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /** While all threads are busy, a chunk is left to the applying thread. */
  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("subscription-prefetch").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final Coordinator coordinator;
  private final Map<Integer, TableMapping> mappingsByRelationId = new ConcurrentHashMap<>();

  RowPrefetcher(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  void setMapping(int relationId, TableMapping mapping) {
    mappingsByRelationId.put(relationId, mapping);
  }

  /** It does not block. */
  void startPrefetch(List<StreamMessage> chunk) {
    EXECUTOR.execute(() -> {
      // Parsed values can be far larger than their text. The task ends too soon to be worth
      // shedding.
      try (var _ = StatementMemory.open(_ -> {})) {
        coordinator.cacheRows(listRowKeys(chunk));
      } catch (RuntimeException e) {
        LOGGER.debug("rows were not prefetched; the applying thread reads them", e);
      }
    });
  }

  private List<byte[]> listRowKeys(List<StreamMessage> chunk) {
    List<byte[]> keys = new ArrayList<>();
    for (StreamMessage message : chunk) {
      if (message instanceof StreamMessage.RowChange change && change.identity() != null) {
        TableMapping mapping = mappingsByRelationId.get(change.relationId());
        byte[] key = mapping == null ? null : mapping.findRowKey(change.identity());
        if (key != null) {
          keys.add(key);
        }
      }
    }
    return keys;
  }
}
