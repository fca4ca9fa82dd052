package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.TimeZones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a JDK's time zone rules. Index entries, generated columns and checks are computed with
 * the stored one: a node neither uses an index nor evaluates such an expression for a write if its
 * own rules differ for it.
 *
 * @param version the release of the IANA database, such as 2026a
 * @param checksumsByZoneId a checksum of the rules of each zone, so that a new release affects only
 *     the indexes on the zones that it changes
 */
public record TimeZoneData(String version, Map<String, Long> checksumsByZoneId)
    implements CatalogObject {
  static final int OID = 7;

  /** A conversion or a zone's name in the body of a routine. Group 1 is a constant zone. */
  private static final Pattern ZONE_USE =
      Pattern.compile(
          "(?i)at\\s+time\\s+zone(?:\\s*'([^']*)')?|timezone|date_trunc|make_timestamptz"
              + "|(?:Africa|America|Antarctica|Asia|Atlantic|Australia|Europe|Indian|Pacific)/");

  /** Stands for the data of a catalog that has none stored, and differs from all other data. */
  static final TimeZoneData UNKNOWN = new TimeZoneData("", Map.of());

  /** The data of this process. */
  public static final TimeZoneData LOCAL = readLocal();

  private static TimeZoneData readLocal() {
    Map<String, Long> checksums = new TreeMap<>();
    for (String id : TimeZones.listNames()) {
      checksums.put(id, computeChecksum(ZoneId.of(id).getRules()));
    }
    return new TimeZoneData(ZoneRulesProvider.getVersions("UTC").lastKey(), checksums);
  }

  /** The result is stored, so it uses no hash code that the JDK leaves unspecified. */
  private static long computeChecksum(ZoneRules rules) {
    long checksum = rules.getOffset(Instant.MIN).getTotalSeconds();
    for (ZoneOffsetTransition transition : rules.getTransitions()) {
      checksum = mix(checksum, transition.toEpochSecond());
      checksum = mix(checksum, transition.getOffsetAfter().getTotalSeconds());
    }
    return mix(checksum, rules.getTransitionRules().toString().hashCode());
  }

  private static long mix(long checksum, long value) {
    return Long.rotateLeft((checksum ^ value) * 0x9e3779b97f4a7c15L, Integer.SIZE);
  }

  /** Returns the indexes of {@code catalog} for which this data differs from {@code other}. */
  public List<Index> listDifferingIndexes(Catalog catalog, TimeZoneData other) {
    return catalog.list(Table.class).stream()
        .flatMap(table -> table.indexes().stream())
        .filter(index -> differsFor(catalog, index, other))
        .toList();
  }

  /**
   * Returns the tables of {@code catalog} with a generated column, a check or a partition key for
   * which this data differs from {@code other}.
   */
  public List<Table> listDifferingTables(Catalog catalog, TimeZoneData other) {
    return catalog.list(Table.class).stream()
        .filter(table -> differsFor(catalog, table, other))
        .toList();
  }

  /** Returns whether {@code other} can give other entries of {@code index} than this data does. */
  boolean differsFor(Catalog catalog, Index index, TimeZoneData other) {
    return !version.equals(other.version)
        && index.getExpressions().stream().anyMatch(text -> differsFor(catalog, text, other));
  }

  /**
   * Returns whether {@code other} can change a generated column, a check or the partition
   * constraint of {@code table}.
   */
  boolean differsFor(Catalog catalog, Table table, TimeZoneData other) {
    return Stream.concat(
                table.columns().stream()
                    .filter(column -> column.generation() == Column.Generation.STORED)
                    .map(Column::expression),
                table.getConstraints(Constraint.Check.class).stream()
                    .map(Constraint.Check::expression))
            .anyMatch(text -> text != null && differsFor(catalog, text, other))
        || catalog.listPartitionKeyExpressions(table).stream()
            .anyMatch(text -> differsFor(catalog, text, other));
  }

  boolean differsFor(Catalog catalog, String expression, TimeZoneData other) {
    return !version.equals(other.version)
        && (listZoneArguments(expression).stream()
                .anyMatch(zone -> differsFor(findConstantZone(zone), other))
            || RoutineCalls.findReachable(catalog, expression).stream()
                .anyMatch(routine -> differsFor(routine, other)));
  }

  /** A body is not parsed here, so any conversion without a plain constant zone counts. */
  private boolean differsFor(RoutineDefinition routine, TimeZoneData other) {
    String text = routine.body().source() + routine.attributes().settings().keySet();
    return ZONE_USE
        .matcher(text)
        .results()
        .anyMatch(use -> use.group(1) == null || differsFor(TimeZones.find(use.group(1)), other));
  }

  private boolean differsFor(@Nullable ZoneId zone, TimeZoneData other) {
    if (zone instanceof ZoneOffset) {
      return false;
    }
    if (zone == null) {
      return !checksumsByZoneId.equals(other.checksumsByZoneId);
    }
    Long checksum = checksumsByZoneId.get(zone.getId());
    return checksum == null || !checksum.equals(other.checksumsByZoneId.get(zone.getId()));
  }

  /** Covers every immutable function that takes the name of a zone. */
  private static List<Expr> listZoneArguments(String expression) {
    try {
      return Trees.findAll(Parser.parseExpression(expression), Expr.FunctionCall.class).stream()
          .<Expr>mapMulti((call, zones) -> {
            List<Expr> arguments = call.arguments();
            if (call.name().name().equals("timezone") && arguments.size() == 2) {
              zones.accept(arguments.getFirst());
            } else if (call.name().name().equals("date_trunc") && arguments.size() == 3) {
              zones.accept(arguments.getLast());
            }
          })
          .toList();
    } catch (SqlException _) {
      return List.of(); // The uses of the expression report the error.
    }
  }

  private static @Nullable ZoneId findConstantZone(Expr argument) {
    return switch (argument) {
      case Expr.Literal literal -> TimeZones.find(literal.text());
      case Expr.Cast cast when cast.type().name().name().equals("text") ->
          findConstantZone(cast.operand());
      default -> null;
    };
  }

  @Override
  public int oid() {
    return OID;
  }

  @Override
  public String name() {
    return "time zone data";
  }
}
