package dev.quorate.sql.catalog;

import java.util.List;
import java.util.Map;

/**
 * How an index differs from a plain B-tree. Only {@code gin} has its own structure; every other
 * method is served by an ordered index.
 *
 * @param operatorClasses for each key, the class that was written, or the empty string
 * @param exclusionOperators for each key, the operator of an exclusion constraint; otherwise empty
 * @param writtenOrder the indexes of the keys in the order of the definition. An exclusion
 *     constraint stores its equality keys first.
 */
public record IndexMethod(
    String name,
    List<String> operatorClasses,
    List<String> exclusionOperators,
    List<Integer> writtenOrder) {
  public static final String BTREE = "btree";
  public static final String GIN = "gin";
  public static final String GIST = "gist";
  public static final String BRIN = "brin";

  /** The OID in pg_am of each method. */
  public static final Map<String, Integer> OIDS =
      Map.of(BTREE, 403, "hash", 405, GIST, 783, GIN, 2742, BRIN, 3580);

  /** Returns whether the key at {@code keyIndex} also indexes the top-level keys of a document. */
  public boolean indexesJsonKeys(int keyIndex) {
    return !operatorClasses.get(keyIndex).equals("jsonb_path_ops");
  }
}
