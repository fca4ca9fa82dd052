package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Marks the routines on which stored results can depend, so that they keep the rules of cluster
 * version 4. A needless mark changes no result, so every doubt is resolved by marking: nothing
 * depends on what a body computes, or on the syntax and search path of its calls.
 */
public final class Version4Routines {
  private static final Pattern WORD = Pattern.compile("u&|[\\p{L}\\p{N}_]+");

  private Version4Routines() {}

  /** Returns the OIDs of the databases that need {@link #markRoutines}. */
  public static List<Integer> listDatabaseOids(Catalog catalog) {
    return catalog.listDatabaseCatalogs().stream()
        .filter(database -> !database.list(RoutineDefinition.class).isEmpty())
        .map(Catalog::getDatabaseOid)
        .toList();
  }

  /** Marks the routines of the editor's database, while its version is still 4. */
  public static void markRoutines(CatalogEditor editor, Transaction transaction) {
    // Only its session has a temporary table's definition, but it claims the routines that it
    // calls.
    List<Integer> claimedOids =
        TemporaryStorage.listClaims(transaction, 0, Integer.MAX_VALUE).stream()
            .map(TemporaryStorage.Claim::id)
            .toList();
    for (RoutineDefinition routine : findReachable(editor.getCatalog(), claimedOids)) {
      editor.put(routine.withAttributes(routine.attributes().withVersion4Rules()));
    }
  }

  private static List<RoutineDefinition> findReachable(Catalog catalog, List<Integer> claimedOids) {
    List<RoutineDefinition> routines =
        catalog.list(RoutineDefinition.class).stream()
            .filter(routine ->
                !routine.isRangeConstructor()
                    && !routine.body().language().equals(InstalledExtension.LANGUAGE))
            .toList();
    Set<String> storedWords = new HashSet<>();
    Stream.concat(
            catalog.list(Table.class).stream(),
            catalog.list(DomainType.class).stream().map(DomainType::toTable))
        .flatMap(Version4Routines::listStoredExpressions)
        .forEach(text -> storedWords.addAll(findWords(text)));
    Set<String> bodyWords = new HashSet<>();
    Set<Integer> usedOids = new HashSet<>(claimedOids);
    List<RoutineDefinition> found = new ArrayList<>();
    List<RoutineDefinition> remaining = new ArrayList<>(routines);
    while (true) {
      List<RoutineDefinition> added =
          remaining.stream()
              .filter(routine ->
                  storedWords.contains(routine.getStoredQualifier())
                      || bodyWords.contains(routine.getStoredQualifier())
                      || usedOids.contains(routine.oid())
                      || (!found.isEmpty() && bodyWords.containsAll(findWords(routine.name()))))
              .toList();
      if (added.isEmpty()) {
        break;
      }
      found.addAll(added);
      remaining.removeAll(new HashSet<>(added));
      for (RoutineDefinition routine : added) {
        usedOids.addAll(routine.body().usedOids());
        bodyWords.addAll(findWords(routine.body().source()));
        routine.parameters().stream()
            .map(RoutineDefinition.Parameter::defaultExpression)
            .filter(Objects::nonNull)
            .forEach(text -> bodyWords.addAll(findWords(text)));
      }
    }
    if (!found.isEmpty() && mayCallIndirectly(catalog, bodyWords)) {
      // Only the CALL of a volatile function reaches a procedure, and that has its name.
      remaining.stream().filter(routine -> !routine.isProcedure()).forEach(found::add);
    }
    return found;
  }

  /** Dynamic SQL, a Unicode escape and a view can call a routine that no body names. */
  private static boolean mayCallIndirectly(Catalog catalog, Set<String> bodyWords) {
    return bodyWords.contains("execute")
        || bodyWords.contains("u&")
        || catalog.list(ViewDefinition.class).stream()
            .anyMatch(view -> bodyWords.containsAll(findWords(view.name())));
  }

  private static Stream<String> listStoredExpressions(Table table) {
    return Stream.of(
            table.columns().stream()
                .filter(column -> column.generation() == Column.Generation.STORED)
                .map(Column::expression)
                .filter(Objects::nonNull),
            table.getConstraints(Constraint.Check.class).stream().map(Constraint.Check::expression),
            table.indexes().stream().flatMap(index -> index.getExpressions().stream()),
            Stream.ofNullable(table.partitionKey()).flatMap(key -> key.getExpressions().stream()))
        .flatMap(Function.identity());
  }

  private static Set<String> findWords(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }
}
