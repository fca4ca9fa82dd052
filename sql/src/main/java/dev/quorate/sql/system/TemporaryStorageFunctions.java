package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.ddl.TemporaryDdl;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.Types;
import java.util.List;

/** Lists the claims of {@link TemporaryStorage}, and frees those of sessions that have ended. */
public final class TemporaryStorageFunctions implements Extension {
  public static final String FREE_FUNCTION = "quorate_free_temporary_storage";

  /**
   * DISCARD calls it, from cluster version 3 on. It does nothing while its session has temporary
   * objects.
   */
  public static final String FREE_DISCARDED_FUNCTION = "quorate_free_discarded_storage";

  private static final int RELATION_OID = 15_950;

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define(FREE_DISCARDED_FUNCTION + "() void")
        .markReplayableVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asNary((context, _) -> {
          ExecutionContext execution = ExecutionContext.from(context);
          execution.requireBlocking();
          if (execution
              .getSession()
              .getSessionSettings()
              .temporaryObjects()
              .equals(TemporaryObjects.NONE)) {
            TemporaryDdl.updateClaims(execution);
          }
          return "";
        });
    builder
        .define(FREE_FUNCTION + "(int4, int4) bool")
        .markVolatile()
        .addEffects(Effect.WRITES_ROWS)
        .asBinary((context, processId, id) ->
            free(ExecutionContext.from(context), (Long) processId, (Long) id));
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        new VirtualTable(
            RELATION_OID,
            Catalog.PG_CATALOG_OID,
            "quorate_temporary_storage",
            Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID),
            List.of(Column.of("pid", Types.INT4), Column.of("id", Types.INT4)),
            context ->
                TemporaryStorage.listClaims(context.getTransaction(), 0, Integer.MAX_VALUE).stream()
                    .map(claim -> new Object[] {(long) claim.processId(), (long) claim.id()})
                    .toList()));
  }

  private static boolean free(ExecutionContext context, long processId, long id) {
    context.requireSuperuser("free temporary storage");
    context.requireWritable(FREE_FUNCTION + "()");
    return TemporaryStorage.free(
        context.getTransaction(), new TemporaryStorage.Claim((int) processId, (int) id));
  }
}
