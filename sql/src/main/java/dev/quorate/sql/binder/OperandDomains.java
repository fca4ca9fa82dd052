package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.type.DataType;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Records the operands of one bound text that have a domain only by the rules of cluster version 4,
 * and writes those domains into the text as casts.
 */
public final class OperandDomains {
  /** See {@link LiteralInputs} for the identity of a literal's text. */
  private final IdentityHashMap<Object, TypeName> domainsByLiteralText = new IdentityHashMap<>();

  private final Map<Integer, TypeName> domainsByNullIfOffset = new HashMap<>();
  private boolean hasNullIf;
  private boolean hasPolymorphicCall;

  /**
   * Returns whether version 5 can give the text another result. Stored text names a routine by its
   * OID, so only a polymorphic one can tell the domain of NULLIF from its base type.
   */
  public boolean canChangeResult() {
    return !domainsByLiteralText.isEmpty() || (hasNullIf && hasPolymorphicCall);
  }

  /** Returns {@code expression}, which was bound, with the casts. */
  public Expr addCasts(Expr expression) {
    return Trees.rewrite(
        expression,
        node -> {
          TypeName domain =
              switch (node) {
                case Expr.Literal literal -> domainsByLiteralText.get(literal.text());
                case Expr.Conditional call when hasPolymorphicCall ->
                    domainsByNullIfOffset.get(call.position().offset());
                default -> null;
              };
          return domain == null ? node : new Expr.Cast((Expr) node, domain, Position.NONE);
        });
  }

  void recordLiteral(Object text, DataType domain, StatementState statement) {
    domainsByLiteralText.put(text, ImplicitCasts.toTypeName(domain, statement));
  }

  void recordNullIf(Expr.Conditional call, DataType domain, StatementState statement) {
    hasNullIf = true;
    // A cast would refuse the null, which version 4 passed on.
    for (DataType type = domain; type.isDomain(); ) {
      DomainType definition =
          statement.context.getCatalog().get(DomainType.class, type.getDeclaredOid());
      if (definition.notNull()) {
        return;
      }
      type = definition.baseType();
    }
    domainsByNullIfOffset.put(
        call.position().offset(), ImplicitCasts.toTypeName(domain, statement));
  }

  void recordPolymorphicCall() {
    hasPolymorphicCall = true;
  }
}
