package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.parser.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The relations that a temporary table's defaults name. Another session's {@code DROP ... CASCADE}
 * cannot edit the table, and a new relation can take the name, so its record has their OIDs.
 *
 * <p>They follow the JSON, where earlier builds stop reading: a zero byte, which no JSON or table
 * header contains, a format version, and pairs of a column's position and an OID.
 */
final class DefaultReferences {
  private static final byte SEPARATOR = 0;
  private static final byte FORMAT_VERSION = 1;

  private DefaultReferences() {}

  /** Returns the record of {@code table}, with the OIDs that its names have in {@code catalog}. */
  static byte[] encodeTable(Table table, Catalog catalog) {
    List<Integer> values = new ArrayList<>();
    for (int position : table.getLivePositions()) {
      for (int oid : findNamedOids(table.columns().get(position), catalog)) {
        values.add(position);
        values.add(oid);
      }
    }
    byte[] record = CatalogCodec.encode(table);
    if (values.isEmpty()) {
      return record;
    }
    ByteBuffer output = ByteBuffer.allocate(record.length + 2 + values.size() * Integer.BYTES);
    output.put(record).put(SEPARATOR).put(FORMAT_VERSION);
    values.forEach(output::putInt);
    return output.array();
  }

  /**
   * Returns {@code original}, which was decoded from {@code record}, without the defaults whose
   * relations {@code catalog} lacks.
   */
  static Table removeDroppedDefaults(Table original, byte[] record, Catalog catalog) {
    int offset = 0;
    while (offset < record.length && record[offset] != SEPARATOR) {
      offset++;
    }
    if (offset == record.length) {
      return original;
    }
    ByteBuffer input = ByteBuffer.wrap(record).position(offset + 1);
    byte version = input.get();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "default references have format version " + version + "; expected " + FORMAT_VERSION);
    }
    Table table = original;
    while (input.hasRemaining()) {
      int position = input.getInt();
      if (catalog.find(Relation.class, input.getInt()) == null) {
        Column column = table.columns().get(position);
        table = table.withColumn(position, column.withGeneration(Column.Generation.NONE, null));
      }
    }
    return table;
  }

  private static List<Integer> findNamedOids(Column column, Catalog catalog) {
    String text = column.expression();
    if (column.generation() != Column.Generation.NONE
        || text == null
        || !text.contains("::regclass")) {
      return List.of();
    }
    List<Integer> oids = new ArrayList<>();
    for (Expr.Cast cast : Trees.findAll(Parser.parseExpression(text), Expr.Cast.class)) {
      Relation relation = NameResolver.forStoredExpressions(catalog).findRegclassConstant(cast);
      if (relation != null) {
        oids.add(relation.oid());
      }
    }
    return oids;
  }
}
