package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Transaction;
import java.util.HashSet;

/**
 * The catalog of a READ COMMITTED statement that has locked a row with an enum label from after its
 * snapshot. A new label changes no stored value, so the snapshot's rows keep their meaning.
 *
 * @param extended {@code original} with the labels that have been added since
 */
record LaterLabels(Catalog original, Catalog extended) {
  /** Returns {@code catalog} with the labels that the running statement has been rerun for. */
  static Catalog apply(Catalog catalog, Transaction transaction) {
    return transaction.findRerunInput() instanceof LaterLabels labels
            && labels.original.equals(catalog)
        ? labels.extended
        : catalog;
  }

  /** Reruns the statement on its snapshot if an enum has gained labels, and otherwise returns. */
  static void tryRerun(Catalog original, Transaction transaction) {
    if (!transaction.rechecksChangedRows()) {
      return;
    }
    Catalog current = apply(original, transaction);
    Catalog extended = current;
    for (EnumType type : current.list(EnumType.class)) {
      byte[] record = transaction.findConflictingValue(KeySpace.CATALOG.getPrefix(type.oid()));
      if (record != null
          && CatalogCodec.decode(record, current) instanceof EnumType newest
          && newest.labels().size() > type.labels().size()
          && new HashSet<>(newest.labels()).containsAll(type.labels())) {
        extended = extended.withObject(type.oid(), type.withLabels(newest.labels()));
      }
    }
    if (!extended.equals(current)) {
      transaction.tryRerunOnSnapshot(new LaterLabels(original, extended));
    }
  }
}
