package dev.quorate.sql.planner;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.executor.ComputedScan;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tree of filters, inner joins and left joins, flattened to members and conjuncts. */
final class JoinGraph {
  /**
   * An input of the join.
   *
   * @param outerConjuncts for the right side of a left join, its ON condition; otherwise null
   */
  record Member(
      LogicalNode node, BitSet slots, BitSet freeSlots, @Nullable List<Scalar> outerConjuncts) {}

  final List<Member> members = new ArrayList<>();
  final List<Scalar> conjuncts = new ArrayList<>();

  /** The slots of all members. */
  final BitSet slots = new BitSet();

  JoinGraph(LogicalNode root, List<Scalar> pushedConjuncts, Planner planner) {
    if (root instanceof LogicalNode.Filter filter) {
      addConjuncts(filter.condition());
      conjuncts.addAll(pushedConjuncts);
      addNode(filter.input());
    } else {
      conjuncts.addAll(pushedConjuncts);
      addNode(root);
    }
    for (Scalar conjunct : List.copyOf(conjuncts)) {
      if ((conjunct instanceof Not not ? not.operand() : conjunct) instanceof Subquery exists
          && exists.findJoinCondition() != null) {
        planner.semiJoinNodes.add(exists.getNode());
      }
      if (conjunct instanceof Subquery subquery
          && !planner.recheckedSubqueryNodes.contains(subquery.getNode())
          && tryJoinSubquery(subquery, planner.slots)) {
        conjuncts.remove(conjunct);
      }
    }
    for (Scalar conjunct : List.copyOf(conjuncts)) {
      if (members.size() > 1
          && conjunct instanceof Junction or
          && !or.isAnd()
          && !Scalars.isVolatile(or)) {
        members.forEach(member -> deriveRestriction(or, member));
      }
    }
    members.replaceAll(member -> deriveSchemaKey(member, planner));
  }

  /**
   * From {@code c.relnamespace = n.oid AND n.nspname = 'a'}, derives that only the schema {@code a}
   * matters to the scan of {@code c}, which then does not conflict with DDL in other schemas.
   */
  private Member deriveSchemaKey(Member member, Planner planner) {
    ComputedScan.KeySlots objectSlots = findKeySlots(member);
    if (objectSlots == null || objectSlots.isSchema()) {
      return member;
    }
    List<Scalar> schemaOids = Planner.listEqualValues(conjuncts, objectSlots.schemaOid());
    for (Member other : members) {
      ComputedScan.KeySlots schemaSlots = findKeySlots(other);
      if (schemaSlots == null
          || !schemaSlots.isSchema()
          || !schemaOids.contains(schemaSlots.schemaOid())) {
        continue;
      }
      Scalar key = planner.findRequiredConstant(conjuncts, schemaSlots.name());
      if (key != null) {
        LogicalNode.Planned node = (LogicalNode.Planned) member.node();
        ComputedScan scan = ((ComputedScan) node.operator()).withSchemaKey(key);
        return new Member(
            new LogicalNode.Planned(scan, node.slots(), false),
            member.slots(),
            member.freeSlots(),
            null);
      }
    }
    return member;
  }

  /** Returns null unless {@code member} is an inner-joined catalog scan that can have a key. */
  private static ComputedScan.@Nullable KeySlots findKeySlots(Member member) {
    return member.outerConjuncts() == null
            && member.node() instanceof LogicalNode.Planned planned
            && planned.operator() instanceof ComputedScan scan
        ? scan.keySlots()
        : null;
  }

  /**
   * From {@code (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)}, derives {@code a.x = 1 OR a.x =
   * 3}, which can select the rows of {@code a} before the join.
   */
  private void deriveRestriction(Junction or, Member member) {
    BitSet otherSlots = SlotSets.subtract(slots, member.slots());
    if (member.outerConjuncts() != null || !Scalars.getSlots(or).intersects(otherSlots)) {
      return;
    }
    List<Scalar> alternatives = new ArrayList<>();
    for (Scalar alternative : or.operands()) {
      List<Scalar> own = new ArrayList<>(Junction.getConjuncts(alternative));
      own.removeIf(part ->
          Subquery.isPartOf(part)
              || Scalars.getSlots(part).intersects(otherSlots)
              || !Scalars.getSlots(part).intersects(member.slots()));
      if (own.isEmpty()) {
        return;
      }
      alternatives.add(Junction.and(own));
    }
    addConjuncts(Junction.or(alternatives));
  }

  private void addNode(LogicalNode node) {
    switch (node) {
      case LogicalNode.Filter filter when !Scalars.isVolatile(filter.condition()) -> {
        addConjuncts(filter.condition());
        addNode(filter.input());
      }
      case LogicalNode.Join join when join.type() != FromItem.JoinType.FULL -> {
        if (join.type() == FromItem.JoinType.INNER
            || rejectsNulls(join.right().getProducedSlots())) {
          addConjuncts(join.condition());
          addNode(join.left());
          addNode(join.right());
        } else {
          addNode(join.left());
          addMember(join.right(), Simplifier.toConjuncts(join.condition()));
        }
      }
      default -> addMember(node, null);
    }
  }

  private void addConjuncts(Scalar condition) {
    conjuncts.addAll(Simplifier.toConjuncts(condition));
  }

  private void addMember(LogicalNode node, @Nullable List<Scalar> outerConjuncts) {
    Member member = new Member(node, node.getProducedSlots(), node.getFreeSlots(), outerConjuncts);
    members.add(member);
    slots.or(member.slots());
  }

  /**
   * Returns whether a conjunct fails if all of {@code nullSlots} are null: no outer row survives.
   */
  private boolean rejectsNulls(BitSet nullSlots) {
    for (Scalar conjunct : conjuncts) {
      List<Scalar> operands =
          switch (conjunct) {
            case Compare compare -> compare.getChildren();
            case ArrayCompare compare when !compare.isAll() -> List.of(compare.operand());
            case NullTest test when test.isNegated() -> test.getChildren();
            default -> List.of(conjunct);
          };
      if (operands.stream()
          .anyMatch(operand -> operand instanceof Slot slot && nullSlots.get(slot.index()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Turns {@code x IN (query)}, or an EXISTS that is correlated by equalities alone, into a join
   * with the distinct keys of the query. The query can then drive the join, be hashed, or be
   * probed.
   */
  private boolean tryJoinSubquery(Subquery subquery, SlotAllocator allocator) {
    LogicalNode node = subquery.getNode();
    List<Scalar> tests = new ArrayList<>();
    if (subquery.getKind() == Subplan.Kind.ANY) {
      tests.add(subquery.getValue());
    } else if (subquery.getKind() == Subplan.Kind.EXISTS
        && node instanceof LogicalNode.Filter filter
        && !node.hasSideEffects()) {
      List<Scalar> local = new ArrayList<>();
      for (Scalar conjunct : Simplifier.toConjuncts(filter.condition())) {
        (Scalars.getSlots(conjunct).intersects(slots) ? tests : local).add(conjunct);
      }
      node = new LogicalNode.Filter(filter.input(), Junction.and(local));
    }
    List<Compare> equalities =
        LookupPlanner.findEqualities(
            Simplifier.simplify(Junction.and(tests)), node.getProducedSlots());
    if (equalities.isEmpty()
        || node.getFreeSlots().intersects(slots)
        || !Scalars.getSlots(subquery).intersects(slots)) {
      return false;
    }
    List<Slot> keys = new ArrayList<>();
    LogicalNode keyed = LookupPlanner.projectKeys(node, equalities, keys, allocator);
    if (keyed.getProducedSlots().intersects(slots)) {
      // The same subquery occurs twice, and two members cannot share slots.
      return false;
    }
    addMember(LogicalNode.createDistinct(keyed, keys), null);
    for (int i = 0; i < keys.size(); i++) {
      conjuncts.add(
          equalities.get(i).withChildren(List.of(keys.get(i), equalities.get(i).right())));
    }
    return true;
  }
}
