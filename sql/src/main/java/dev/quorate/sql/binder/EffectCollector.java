package dev.quorate.sql.binder;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Accumulates the effects of everything that one {@link Binder} binds. */
public final class EffectCollector {
  private final List<Supplier<PlanEffects>> sources = new ArrayList<>(0);
  private PlanEffects directEffects = PlanEffects.NONE;

  public void add(Effect effect) {
    directEffects = directEffects.with(effect);
  }

  public void addAll(PlanEffects effects) {
    directEffects = directEffects.union(effects);
  }

  /**
   * Adds the effects of a catalog object that the statement uses, such as a table's defaults. The
   * {@code source} is called only after binding, and only if the effects are requested.
   */
  public void addIndirect(Supplier<PlanEffects> source) {
    sources.add(source);
  }

  /** Returns the result of {@code binding}, whose effects count as indirect. */
  <T> T collectIndirect(Supplier<T> binding) {
    PlanEffects outerEffects = directEffects;
    directEffects = PlanEffects.NONE;
    try {
      return binding.get();
    } finally {
      PlanEffects innerEffects = directEffects;
      addIndirect(() -> innerEffects);
      directEffects = outerEffects;
    }
  }

  /** Returns the effects of the clauses and calls that are in the statement's own text. */
  public PlanEffects getDirectEffects() {
    return directEffects;
  }

  /** Returns the effects of views, defaults, constraints and foreign-key actions. */
  public PlanEffects computeIndirectEffects() {
    return sources.stream().map(Supplier::get).reduce(PlanEffects.NONE, PlanEffects::union);
  }
}
