package dev.quorate.sql.function;

import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The extensions that {@code CREATE EXTENSION} can add, with PostgreSQL 15's versions. */
public enum BundledExtension {
  BTREE_GIN("btree_gin", "1.3", _ -> {}),
  BTREE_GIST("btree_gist", "1.7", _ -> {}),
  PGCRYPTO("pgcrypto", "1.3", CryptoFunctions::register),
  UUID_OSSP("uuid-ossp", "1.1", UuidFunctions::register);

  private final String extensionName;
  private final String version;

  @SuppressWarnings("ImmutableEnumChecker") // A registry is immutable.
  private final FunctionRegistry functions;

  BundledExtension(
      String extensionName, String version, Consumer<FunctionRegistry.Builder> definitions) {
    this.extensionName = extensionName;
    this.version = version;
    functions = FunctionRegistry.create(definitions);
  }

  public static @Nullable BundledExtension find(String name) {
    return Arrays.stream(values())
        .filter(extension -> extension.extensionName.equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the code of a member of any extension. */
  public static ResolvedFunction resolveFunction(String name, List<DataType> parameterTypes) {
    return Arrays.stream(values())
        .map(extension -> extension.functions)
        .filter(registry -> !registry.findOverloads(name).isEmpty())
        .findFirst()
        .orElseThrow()
        .resolveFunction(name, parameterTypes);
  }

  public String getExtensionName() {
    return extensionName;
  }

  public String getVersion() {
    return version;
  }

  public List<FunctionDefinition> listFunctions() {
    return functions.listDefinitions();
  }
}
