/**
 * The committed rows of one node. A batch updates the {@code RowCache} and becomes a sorted run of
 * the {@code WriteBuffer}, which the {@code WritePipeline} later drains into RocksDB.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>RocksDB's own WAL is off, and there is one column family, so after a crash the store holds
 *       a prefix of the batches written. The replicated log supplies the rest.
 *   <li>A snapshot is immutable runs over a snapshot of RocksDB. Every read must consult both.
 *   <li>A reader whose {@link dev.quorate.storage.rows.DiskPolicy} forbids it reads no file, unless
 *       the page cache held them all at the last check.
 *   <li>Native handles are reference counted. A store closes when its last snapshot or iterator
 *       does, so no reader can touch a freed handle.
 * </ul>
 */
package dev.quorate.storage.rows;
