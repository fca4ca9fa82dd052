package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;

/** Rewrites the names of catalog objects in a tree for another search path or catalog. */
public final class NameTranslator {
  private static final List<DataType> TRANSLATED_ALIAS_TYPES =
      List.of(Types.REGCLASS, Types.REGTYPE, Types.REGNAMESPACE, Types.REGROLE);

  private final ExecutionContext source;
  private final ExecutionContext target;
  private final NameResolver sourceNames;

  /** Names are resolved in {@code source}, and written so that {@code target} resolves them. */
  public NameTranslator(ExecutionContext source, ExecutionContext target) {
    this.source = source;
    this.target = target;
    this.sourceNames = source.createResolver();
  }

  /** Translates the enum types of {@code tree}, and constants such as {@code 'name'::regclass}. */
  public <T> T translate(T tree) {
    return Trees.rewrite(
        tree,
        node ->
            switch (node) {
              case TypeName type -> translateType(type);
              case Expr.Cast cast -> translateConstant(cast);
              default -> node;
            });
  }

  private TypeName translateType(TypeName typeName) {
    DataType type = sourceNames.findType(typeName.name());
    EnumType enumType =
        type == null ? null : target.getCatalog().find(EnumType.class, type.getOid());
    if (enumType == null) {
      return typeName;
    }
    QualifiedName name = QualifiedName.of(enumType.name());
    DataType visible = target.createResolver().findType(name);
    if (visible == null || visible.getOid() != enumType.oid()) {
      name =
          QualifiedName.of(
              target.getCatalog().get(Schema.class, enumType.schemaOid()).name(), enumType.name());
    }
    return new TypeName(name, typeName.modifiers(), typeName.isArray());
  }

  private Expr translateConstant(Expr.Cast cast) {
    DataType aliasType = Types.findByName(cast.type().name().name());
    if (aliasType == null
        || !TRANSLATED_ALIAS_TYPES.contains(aliasType)
        || !(cast.operand() instanceof Expr.Literal literal)
        || literal.kind() != Expr.LiteralKind.STRING) {
      return cast;
    }
    DataType type = cast.type().isArray() ? aliasType.getArrayType() : aliasType;
    Object value;
    try {
      value = type.parseText(literal.text(), source);
    } catch (SqlException droppedObject) {
      // Only a use of the expression reports it, so that other objects can be renamed and dumped.
      return cast;
    }
    return new Expr.Cast(
        new Expr.Literal(literal.kind(), type.formatText(value, target), literal.position()),
        new TypeName(QualifiedName.of(aliasType.getName()), List.of(), type.isArray()),
        cast.position());
  }
}
