package dev.quorate.sql.executor;

import dev.quorate.sql.type.Types;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list whose items past {@code work_mem} go to a temporary file of the statement.
 * Those cost a block's read for each {@link #get}, so read it with an iterator.
 */
public final class SpillingList<T> extends AbstractList<T> {
  /** Converts items to bytes and back, and tells their heap size. */
  public interface Codec<T> {
    long estimateBytes(T item);

    byte[] encode(T item);

    T decode(byte[] encoded);
  }

  /** A list up to this size needs no workspace. */
  private static final long ALLOWANCE_BYTES = 16 << 10;

  private static final RowLayout LAYOUT = RowLayout.ofTypes(List.of(Types.BYTEA));

  private final Codec<T> codec;
  private final Supplier<Workspace> workspace;
  private final List<T> residentItems = new ArrayList<>();
  private long residentBytes;
  private Workspace.@Nullable Reservation memory;
  private @Nullable TemporaryFile file;
  private @Nullable SpillingRowList spilledItems;

  public SpillingList(Codec<T> codec, Supplier<Workspace> workspace) {
    this.codec = codec;
    this.workspace = workspace;
  }

  @Override
  public boolean add(T item) {
    if (spilledItems == null && tryCoverResidentItems()) {
      residentBytes += codec.estimateBytes(item);
      return residentItems.add(item);
    }
    if (spilledItems == null) {
      file = workspace.get().createFile();
      spilledItems = SpillingRowList.createOnDisk(LAYOUT, workspace.get(), file);
    }
    spilledItems.add(new Object[] {codec.encode(item)});
    return true;
  }

  private boolean tryCoverResidentItems() {
    if (residentBytes <= ALLOWANCE_BYTES) {
      return true;
    }
    if (memory == null) {
      memory = workspace.get().createReservation();
    }
    return memory.tryCover(residentBytes);
  }

  @Override
  public int size() {
    return Math.toIntExact(residentItems.size() + getSpilledCount());
  }

  private long getSpilledCount() {
    return spilledItems == null ? 0 : spilledItems.getRowCount();
  }

  @Override
  public T get(int index) {
    return index < residentItems.size()
        ? residentItems.get(index)
        : readItem(
            Objects.requireNonNull(spilledItems).createReader(), index - residentItems.size());
  }

  @Override
  public Iterator<T> iterator() {
    if (spilledItems == null) {
      return super.iterator();
    }
    SpillingRowList.Reader reader = spilledItems.createReader();
    return new Iterator<>() {
      private int index;

      @Override
      public boolean hasNext() {
        return index < size();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        int current = index++;
        return current < residentItems.size()
            ? residentItems.get(current)
            : readItem(reader, current - residentItems.size());
      }
    };
  }

  /**
   * Passes all items to {@code action}, in order and in batches that fit in memory, and then frees
   * the memory and the file. It is the last use of the list.
   */
  public void drainBatches(Consumer<List<T>> action) {
    action.accept(residentItems);
    if (spilledItems != null) {
      SpillingRowList.Reader reader = spilledItems.createReader();
      for (long index = 0; index < getSpilledCount(); ) {
        residentItems.clear();
        for (long bytes = 0; bytes < residentBytes && index < getSpilledCount(); index++) {
          residentItems.add(readItem(reader, index));
          bytes += codec.estimateBytes(residentItems.getLast());
        }
        action.accept(residentItems);
      }
      Objects.requireNonNull(file).close();
    }
    if (memory != null) {
      memory.release();
    }
  }

  private T readItem(SpillingRowList.Reader reader, long spilledIndex) {
    return codec.decode((byte[]) reader.getRow(spilledIndex)[0]);
  }
}
