package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.system.CatalogFunctions.Call;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code pg_relation_size} and its family, which estimate key ranges of this node's row store. */
final class SizeFunctions {
  private static final List<String> SIZE_UNITS = List.of("kB", "MB", "GB", "TB", "PB");
  private static final Set<String> EMPTY_FORKS = Set.of("fsm", "vm", "init");
  private static final String DEFAULT_TABLESPACE = "pg_default";
  private static final Map<Long, String> TABLESPACES_BY_OID =
      Map.of(1663L, DEFAULT_TABLESPACE, 1664L, "pg_global");

  private SizeFunctions() {}

  static void defineFunctions(CatalogFunctions functions) {
    // PostgreSQL finds a smaller integer ambiguous, but stored views and defaults may pass one.
    for (String parameter : List.of("int2", "int4", "int8")) {
      functions.define(
          "pg_size_pretty(" + parameter + ") text",
          call -> formatSize(BigDecimal.valueOf(((Number) call.arguments()[0]).longValue())));
    }
    functions.define(
        "pg_size_pretty(numeric) text",
        call ->
            call.arguments()[0] instanceof BigDecimal size
                ? formatSize(size)
                : Types.NUMERIC.formatText(call.arguments()[0], call.context())
                    + " "
                    + SIZE_UNITS.getLast());
    functions.defineVolatile(
        "pg_relation_size(regclass) int8", call -> estimateRelation(call, true, false));
    functions.defineVolatile(
        "pg_relation_size(regclass, text) int8",
        call -> estimateRelation(call, isMainFork(call.getText(1)), false));
    functions.defineVolatile(
        "pg_table_size(regclass) int8", call -> estimateRelation(call, true, false));
    functions.defineVolatile(
        "pg_indexes_size(regclass) int8", call -> estimateRelation(call, false, true));
    functions.defineVolatile(
        "pg_total_relation_size(regclass) int8", call -> estimateRelation(call, true, true));
    for (String parameter : List.of("name", "oid")) {
      functions.defineVolatile(
          "pg_database_size(" + parameter + ") int8", SizeFunctions::estimateDatabase);
      functions.defineVolatile(
          "pg_tablespace_size(" + parameter + ") int8", SizeFunctions::estimateTablespace);
    }
  }

  /** A primary key's index is its table, so it has no size of its own. */
  private static @Nullable Long estimateRelation(
      Call call, boolean includesRelation, boolean includesIndexes) {
    Relation relation = call.findObject(Relation.class);
    if (relation == null) {
      return null;
    }
    List<Integer> storageIds =
        switch (relation) {
          case Table table ->
              table.getStorageIds().stream()
                  .filter(id -> id == table.storageId() ? includesRelation : includesIndexes)
                  .toList();
          case Index index when includesRelation && !index.isPrimary() ->
              List.of(index.storageId());
          default -> List.of();
        };
    return estimateStorage(call, storageIds);
  }

  private static boolean isMainFork(String fork) {
    if (!fork.equals("main") && !EMPTY_FORKS.contains(fork)) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid fork name");
    }
    return fork.equals("main");
  }

  private static long estimateDatabase(Call call) {
    DatabaseDefinition database = DatabaseRows.findDatabase(call.getCatalog(), call.arguments()[0]);
    if (database == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "database with OID " + call.arguments()[0] + " does not exist");
    }
    Catalog catalog = call.getCatalog().inDatabase(database.oid());
    if (database.oid() != call.getCatalog().getDatabaseOid()
        && !catalog.isMember(call.context().getCurrentRole(), Catalog.READ_ALL_STATS_ROLE_OID)) {
      catalog.requireDatabasePrivilege(call.context().getCurrentRole(), Privilege.CONNECT);
    }
    return estimateStorage(
        call,
        catalog.list(Table.class).stream()
            .flatMap(table -> table.getStorageIds().stream())
            .toList());
  }

  private static long estimateStorage(Call call, List<Integer> storageIds) {
    return storageIds.stream()
        .mapToLong(
            id -> estimateRange(call, KeySpace.DATA.getPrefix(id), KeySpace.DATA.getPrefix(id + 1)))
        .sum();
  }

  private static long estimateTablespace(Call call) {
    Object tablespace = call.arguments()[0];
    Object name = tablespace instanceof Long oid ? TABLESPACES_BY_OID.get(oid) : tablespace;
    if (name == null || !TABLESPACES_BY_OID.containsValue(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "tablespace \"" + tablespace + "\" does not exist");
    }
    return name.equals(DEFAULT_TABLESPACE) ? estimateAllKeys(call) : 0;
  }

  private static long estimateAllKeys(Call call) {
    return estimateRange(call, new byte[] {0}, new byte[] {(byte) 0xff});
  }

  private static long estimateRange(Call call, byte[] from, byte[] to) {
    call.context().requireBlocking();
    return call.context().getReader().estimateSizeBytes(from, to);
  }

  /** Uses the first unit in which the rounded size is below 10240. */
  private static String formatSize(BigDecimal byteCount) {
    if (byteCount.abs().compareTo(BigDecimal.valueOf(10240)) < 0) {
      return byteCount.toPlainString() + " bytes";
    }
    BigInteger halfUnits = byteCount.toBigInteger().abs().shiftRight(9);
    int unit = 0;
    while (unit < SIZE_UNITS.size() - 1 && halfUnits.compareTo(BigInteger.valueOf(20479)) >= 0) {
      halfUnits = halfUnits.shiftRight(10);
      unit++;
    }
    String sign = byteCount.signum() < 0 ? "-" : "";
    return sign + halfUnits.add(BigInteger.ONE).shiftRight(1) + " " + SIZE_UNITS.get(unit);
  }
}
