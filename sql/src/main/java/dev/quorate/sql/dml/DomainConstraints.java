package dev.quorate.sql.dml;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.DomainChecker;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The constraints of domains, compiled once for each recent catalog. It is thread-safe. */
public final class DomainConstraints implements DomainChecker {
  private static final int MAX_CATALOG_COUNT = 4;

  private record Check(String name, Scalar condition, int ownerOid) {}

  /** {@code checks} has those of the parent domains first, and each domain's in name order. */
  private record Compiled(boolean isNotNull, List<Check> checks, boolean isImmutable) {
    Compiled(boolean isNotNull, List<Check> checks) {
      this(
          isNotNull,
          checks,
          checks.stream().allMatch(check -> Scalars.isImmutable(check.condition())));
    }
  }

  private final Cache<Object, Map<Integer, Compiled>> compiledByCatalog =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(MAX_CATALOG_COUNT)
          .executor(Runnable::run)
          .build();

  @Override
  public void checkValue(ExecutionContext context, int domainOid, @Nullable Object value) {
    Catalog catalog = context.getCatalog().getPermanent();
    DomainType domain = resolveDomain(catalog, domainOid);
    Compiled compiled = getCompiled(context, domain);
    if (value == null && compiled.isNotNull()) {
      throw createViolation(
          catalog,
          domain,
          SqlState.NOT_NULL_VIOLATION,
          "domain " + domain.name() + " does not allow null values");
    }
    Object[] frame = {value};
    for (Check check : compiled.checks()) {
      if (evaluateCheck(context, check, frame) instanceof Boolean holds && !holds) {
        throw createViolation(
                catalog,
                domain,
                SqlState.CHECK_VIOLATION,
                "value for domain %s violates check constraint \"%s\""
                    .formatted(domain.name(), check.name()))
            .with(SqlException.Field.CONSTRAINT, check.name());
      }
    }
  }

  /**
   * A superuser restores the definitions of all roles, whose literals and partition bounds are
   * checked. That must not lend a domain's owner the superuser's privileges or session.
   */
  private static @Nullable Object evaluateCheck(
      ExecutionContext context, Check check, Object[] frame) {
    boolean restoresForeignDefinition =
        context.getSession().getActiveStatements().isChangingSchema()
            && context.getSession().getSettings().get("check_function_bodies").equals("off")
            && context.getCurrentRole().superuser()
            && !context.getCatalog().get(Role.class, check.ownerOid()).superuser();
    if (!restoresForeignDefinition) {
      return check.condition().evaluate(frame, context);
    }
    return context
        .getSecurity()
        .runRestricted(
            check.ownerOid(),
            () ->
                context.getSession().getActiveStatements().isEvaluatingUnstoredConstant()
                    ? evaluateIfPermitted(context, check, frame)
                    : check.condition().evaluate(frame, context));
  }

  /**
   * A dump has its grants last, so the owner may still lack a privilege that the check needs. The
   * check is then undone, and its result is null: the dump's source has accepted the constant.
   */
  private static @Nullable Object evaluateIfPermitted(
      ExecutionContext context, Check check, Object[] frame) {
    SessionState session = context.getSession();
    Transaction transaction = context.getTransaction();
    int writePosition = transaction.getWritePosition();
    var checkpoint = session.createCheckpoint();
    try {
      return check.condition().evaluate(frame, context);
    } catch (SqlException e) {
      if (e.getState() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      transaction.undoWritesSince(writePosition);
      session.rollBackTo(checkpoint);
      return null;
    }
  }

  @Override
  public boolean isImmutable(ExecutionContext context, int domainOid) {
    return getCompiled(context, resolveDomain(context.getCatalog().getPermanent(), domainOid))
        .isImmutable();
  }

  private static DomainType resolveDomain(Catalog catalog, int domainOid) {
    DomainType domain = catalog.find(DomainType.class, domainOid);
    if (domain == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "the domain with OID " + domainOid + " has been dropped");
    }
    return domain;
  }

  private Compiled getCompiled(ExecutionContext context, DomainType domain) {
    Catalog catalog = context.getCatalog().getPermanent();
    Map<Integer, Compiled> compiledByOid =
        compiledByCatalog.get(catalog.getVersionKey(), _ -> new ConcurrentHashMap<>());
    // Compiling can check a literal of another domain, which computeIfAbsent does not allow.
    Compiled compiled = compiledByOid.get(domain.oid());
    if (compiled == null) {
      compiled = compile(context.withCatalog(catalog), domain);
      compiledByOid.put(domain.oid(), compiled);
    }
    return compiled;
  }

  private static Compiled compile(ExecutionContext context, DomainType domain) {
    DomainType parent =
        context.getCatalog().find(DomainType.class, domain.baseType().getDeclaredOid());
    Compiled inherited = parent == null ? new Compiled(false, List.of()) : compile(context, parent);
    List<Check> checks = new ArrayList<>(inherited.checks());
    TableExpressions expressions = new TableExpressions(context, domain.toTable());
    domain.checks().stream()
        .sorted(Comparator.comparing(Constraint.Check::name))
        .forEach(check ->
            checks.add(
                new Check(
                    check.name(),
                    expressions.compileCheck(check.expression()),
                    domain.ownerOid())));
    return new Compiled(inherited.isNotNull() || domain.notNull(), List.copyOf(checks));
  }

  private static SqlException createViolation(
      Catalog catalog, DomainType domain, SqlState state, String message) {
    return new SqlException(state, message)
        .with(SqlException.Field.SCHEMA, catalog.get(Schema.class, domain.schemaOid()).name())
        .with(SqlException.Field.DATA_TYPE, domain.name());
  }
}
