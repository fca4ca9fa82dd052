package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a definition's text in one catalog, in the order of binding: the OIDs, positions
 * and types that its names and literals denote. It has no names, so equal traces of one text in two
 * catalogs show that the text means the same in both. The views, policies and defaults that the
 * text only uses are not part of it.
 */
public final class BindingTrace {
  /**
   * Stands for an anonymous row or its field, and matches any entry. The whole row in a view that
   * keeps its old columns becomes anonymous when its table gains another.
   */
  private static final Object ANONYMOUS = new Object();

  /** The columns of a star. If it {@code isLastOutput}, new columns may follow the others. */
  private record Expansion(List<String> names, boolean isLastOutput) {
    /** No statement both renames and adds a column, and none may drop one under a star. */
    boolean keepsPositionsOf(Expansion old) {
      int count = old.names.size();
      return names.size() == count
          || (isLastOutput
              && names.size() > count
              && names.subList(0, count).equals(old.names)
              && Collections.disjoint(names.subList(count, names.size()), old.names));
    }
  }

  private final List<Object> entries = new ArrayList<>();
  private final Map<Integer, List<String>> starColumnsByOffset = new HashMap<>();
  private final Set<Integer> parameterOffsets = new HashSet<>();
  private final Map<Integer, QualifiedName> qualifiedColumnsByOffset = new HashMap<>();
  private final Set<List<Integer>> namedColumns = new HashSet<>();
  private final Set<Integer> keyOids = new TreeSet<>();

  /** Binds the query of {@code view}, and records its meaning. */
  public void bindView(ViewDefinition view, ExecutionContext context) {
    Scope scope = ResolvedNames.createScope(view, context);
    scope.statement.trace = this;
    var _ = new ResolvedNames(Parser.parseQuery(view.query()), scope, null);
  }

  /** Returns whether the text still means what it did in the earlier trace {@code other}. */
  public boolean hasSameMeaning(BindingTrace other) {
    return entries.size() == other.entries.size()
        && IntStream.range(0, entries.size())
            .allMatch(index -> matches(entries.get(index), other.entries.get(index)));
  }

  /** Returns whether a star has more columns than in the earlier trace {@code other}. */
  public boolean hasWiderStar(BindingTrace other) {
    return other.starColumnsByOffset.entrySet().stream()
        .anyMatch(old ->
            starColumnsByOffset.getOrDefault(old.getKey(), List.of()).size()
                > old.getValue().size());
  }

  private static boolean matches(Object entry, Object oldEntry) {
    if (entry instanceof Expansion expansion && oldEntry instanceof Expansion old) {
      return expansion.keepsPositionsOf(old);
    }
    return entry.equals(oldEntry) || ANONYMOUS.equals(entry) || ANONYMOUS.equals(oldEntry);
  }

  /** Returns references to the columns of each star of a body, as SQL, by the star's offset. */
  public Map<Integer, List<String>> getStarColumnsByOffset() {
    return starColumnsByOffset;
  }

  /** Returns the offsets of the names that denote a routine's parameters. */
  public Set<Integer> getParameterOffsets() {
    return parameterOffsets;
  }

  /** Returns each column name without a qualifier, with one that keeps its meaning. */
  public Map<Integer, QualifiedName> getQualifiedColumnsByOffset() {
    return qualifiedColumnsByOffset;
  }

  /** Returns whether the text names the column at {@code position} of {@code relationOid}. */
  public boolean namesColumn(int relationOid, int position) {
    return namedColumns.contains(List.of(relationOid, position));
  }

  /** Returns the OIDs of the constraints that GROUP BY or ON CONFLICT ON CONSTRAINT needs. */
  public Set<Integer> getKeyOids() {
    return keyOids;
  }

  void recordKey(Constraint.Unique key) {
    keyOids.add(key.oid());
  }

  void recordType(DataType type) {
    entries.add(type.stripArray().is(Types.RECORD) ? ANONYMOUS : type.getDeclaredOid());
  }

  void recordParameter(Expr.ColumnRef reference) {
    entries.add("parameter");
    parameterOffsets.add(reference.position().offset());
  }

  /** The depth of its query tells apart the columns of two references to one relation. */
  void recordColumn(Expr.ColumnRef reference, BoundColumn column, Scope scope) {
    int depth = 0;
    if (reference.names().size() == 1) {
      String name = reference.getColumnName();
      Set<String> innerSourceNames = new HashSet<>();
      Scope level = scope;
      for (; level != null && level.findLocalColumn(name) == null; level = level.parent) {
        level.sources.stream()
            .flatMap(source -> Stream.ofNullable(source.name()))
            .forEach(innerSourceNames::add);
        depth++;
      }
      String qualifier = level == null ? null : findSourceName(level.findLocalColumn(name), level);
      if (qualifier != null && !innerSourceNames.contains(qualifier)) {
        qualifiedColumnsByOffset.put(
            reference.position().offset(), QualifiedName.of(qualifier, name));
      }
    }
    recordNamedColumn(column.relationOid(), column.position());
    entries.add(List.of(depth, column.relationOid(), column.position()));
  }

  void recordNamedColumn(int relationOid, int position) {
    namedColumns.add(List.of(relationOid, position));
  }

  void recordExpansion(Expr expr, List<BoundColumn> columns, boolean isLastOutput, Scope scope) {
    entries.add(new Expansion(columns.stream().map(BoundColumn::name).toList(), isLastOutput));
    if (expr instanceof Expr.Star star) {
      starColumnsByOffset.put(
          star.position().offset(),
          columns.stream().map(column -> formatReference(star, column, scope)).toList());
    }
  }

  @SuppressWarnings("ReferenceEquality") // The columns of two sources can have equal values.
  private static @Nullable String findSourceName(@Nullable BoundColumn column, Scope scope) {
    return scope.sources.stream()
        .filter(source -> source.columns().stream().anyMatch(member -> member == column))
        .flatMap(source -> Stream.ofNullable(source.name()))
        .findFirst()
        .orElse(null);
  }

  private static String formatReference(Expr.Star star, BoundColumn column, Scope scope) {
    List<String> names = new ArrayList<>(star.qualifier());
    if (names.isEmpty()) {
      Optional.ofNullable(findSourceName(column, scope)).ifPresent(names::add);
    }
    names.add(column.name());
    return names.stream().map(Identifiers::quote).collect(Collectors.joining("."));
  }

  /** Records how many of its target columns an INSERT fills. */
  void recordValueCount(int count) {
    entries.add(count);
  }

  void recordJoinColumns(List<String> names) {
    entries.add(List.copyOf(names));
  }

  void recordRoutine(RoutineDefinition routine) {
    entries.add(routine.oid());
  }

  void recordField(DataType rowType, int index, Catalog catalog) {
    entries.add(rowType.isComposite() ? listPositions(rowType, catalog).get(index) : ANONYMOUS);
  }

  /** Records that the text gives all the fields of {@code rowType}, in their order. */
  void recordFields(DataType rowType, Catalog catalog) {
    entries.add(listPositions(rowType, catalog));
  }

  /** Records the parts of the value of a literal that the catalog determines. */
  public void recordLiteral(DataType type, @Nullable Object value, Catalog catalog) {
    recordType(type);
    recordValue(value, catalog);
  }

  private void recordValue(@Nullable Object value, Catalog catalog) {
    switch (value) {
      case EnumLabel label -> entries.add(label.oid());
      // It can be the OID of an alias type such as regproc.
      case Long number -> entries.add(number);
      case RecordValue row -> {
        recordFields(row.type(), catalog);
        Arrays.stream(row.values()).forEach(field -> recordValue(field, catalog));
      }
      case ArrayValue array ->
          Arrays.stream(array.elements()).forEach(element -> recordValue(element, catalog));
      case RangeValue range -> {
        for (RangeValue.Span span : range.spans()) {
          recordValue(span.lower().value(), catalog);
          recordValue(span.upper().value(), catalog);
        }
      }
      case null, default -> {}
    }
  }

  private static List<Integer> listPositions(DataType rowType, Catalog catalog) {
    Relation relation = catalog.find(Relation.class, rowType.getOid());
    return relation != null
        ? relation.getLivePositions()
        : IntStream.range(0, rowType.getFields().size()).boxed().toList();
  }
}
