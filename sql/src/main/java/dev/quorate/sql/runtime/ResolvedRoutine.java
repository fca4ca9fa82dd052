package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A routine with the types that its caller has bound to the polymorphic ones.
 *
 * @param parameterTypes one for each of {@link RoutineDefinition#parameters}, outputs included
 * @param resultType the type of the result, or of one row of a set. With several output parameters,
 *     and for a procedure with any, it is a record of them. {@code RETURNS record} has the fields
 *     of the caller's column definition list, or none. A trigger function has the row type of
 *     {@code triggerRelation}.
 * @param triggerRelation the table or view whose trigger calls the routine
 * @param collation that of the arguments, which {@code parameterTypes} already have
 * @param signatureText the name and input types for an error's context, such as {@code f(integer)}
 */
public record ResolvedRoutine(
    RoutineDefinition definition,
    List<DataType> parameterTypes,
    DataType resultType,
    @Nullable Relation triggerRelation,
    Collation collation,
    String signatureText) {
  /** Returns {@code routine} with its declared types. */
  public static ResolvedRoutine ofDeclaration(RoutineDefinition routine, ExecutionContext context) {
    return new ResolvedRoutine(
        routine,
        RoutineTypes.listParameterTypes(context.getCatalog(), routine),
        RoutineTypes.getResultType(context.getCatalog(), routine),
        null,
        Collation.DEFAULT,
        RoutineInvoker.formatSignature(routine, context));
  }
}
