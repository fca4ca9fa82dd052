package dev.quorate.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.Cast;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pins the results of every immutable function, operator and cast. Indexes and generated columns
 * store them, so they are part of the disk format. See docs/testing.md.
 */
class ImmutableResultsTest {
  private static final Path FIXTURE =
      Path.of("src/test/resources/dev/quorate/sql/upgrade/immutable-results.txt");
  private static final Path ACTUAL = Path.of("target/immutable-results.txt");

  /** Functions with more argument combinations get a seeded sample of them. */
  private static final int MAX_CALL_COUNT = 8_000;

  /** Some sampled calls use only the first values of each type, which are valid most often. */
  private static final int PLAIN_SAMPLE_COUNT = 5;

  private final Map<String, String> checksumsByName = new TreeMap<>();
  private final List<String> namesWithoutResult = new ArrayList<>();
  private ExecutionContext context;

  @Test
  void resultsEqualThePinnedOnes(@TempDir Path directory) throws IOException {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      Transaction reader = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
      reader.runStatement(() -> {
        context =
            database.getEngine().createContext(session.getState(), reader).forStoredExpressions();
        SampleArguments samples = new SampleArguments(context);
        pinFunctions(samples);
        pinCasts(samples);
        return null;
      });
      var _ = reader.rollback();
    }
    assertThat(namesWithoutResult)
        .as("functions for which SampleArguments has no valid input")
        .isEmpty();

    List<String> actual = new ArrayList<>();
    actual.add("cluster version " + ClusterVersion.NEWEST.getNumber());
    checksumsByName.forEach((name, checksum) -> actual.add(checksum + " " + name));
    Files.write(ACTUAL, actual);
    List<String> expected = Files.readAllLines(FIXTURE);
    assertThat(
            Stream.concat(
                actual.stream().filter(line -> !expected.contains(line)).map(line -> "+" + line),
                expected.stream().filter(line -> !actual.contains(line)).map(line -> "-" + line)))
        .as(
            "A changed result needs a migration in a cluster version that is not released yet."
                + " Given that, or for a new function, copy %s to %s",
            ACTUAL, FIXTURE)
        .isEmpty();
  }

  private void pinFunctions(SampleArguments samples) {
    FunctionRegistry registry = context.getEnvironment().functions();
    for (FunctionDefinition definition : registry.listDefinitions()) {
      if (definition.kind() == FunctionDefinition.Kind.SCALAR
          && definition.volatility() == Volatility.IMMUTABLE) {
        for (List<DataType> types : SampleArguments.listConcreteTypes(definition.signature())) {
          Implementation code = definition.factory().apply(types);
          ResolvedFunction function =
              new ResolvedFunction(
                  "",
                  types,
                  Types.UNKNOWN,
                  "",
                  Volatility.IMMUTABLE,
                  PlanEffects.NONE,
                  definition.isStrict(),
                  definition.isLeakproof(),
                  code,
                  null);
          pinResults(
              definition.signature().name() + formatTypes(types),
              samples.listArguments(definition.signature(), types),
              SampleArguments.resolveResultType(definition.signature(), types),
              arguments -> function.call(context, arguments));
        }
      }
    }
  }

  private void pinCasts(SampleArguments samples) {
    for (DataType source : SampleArguments.listTypes()) {
      for (DataType target : SampleArguments.listCastTargets()) {
        Cast cast = Casts.find(source, target, CastContext.EXPLICIT);
        if (cast != null && !cast.isIdentity() && cast.volatility() == Volatility.IMMUTABLE) {
          pinResults(
              source.getName() + "::" + target.getDisplayName(),
              List.of(samples.listValues(source)),
              target,
              arguments ->
                  arguments[0] == null ? null : cast.function().call(context, arguments[0]));
        }
      }
    }
  }

  private void pinResults(
      String name,
      List<List<Object>> domains,
      DataType resultType,
      Function<Object[], Object> function) {
    long combinationCount = domains.stream().mapToLong(List::size).reduce(1, Math::multiplyExact);
    Random random = new Random(0);
    CRC32C checksum = new CRC32C();
    boolean hasResult = false;
    for (int call = 0; call < Math.min(combinationCount, MAX_CALL_COUNT); call++) {
      Object[] arguments = new Object[domains.size()];
      int combination = call;
      for (int index = 0; index < arguments.length; index++) {
        List<Object> domain = domains.get(index);
        int choice = combination % domain.size();
        if (combinationCount > MAX_CALL_COUNT) {
          choice =
              call % 4 == 0
                  ? (1 + random.nextInt(PLAIN_SAMPLE_COUNT)) % domain.size()
                  : random.nextInt(domain.size());
        }
        arguments[index] = domain.get(choice);
        combination /= domain.size();
      }
      String text;
      try {
        Object result = function.apply(arguments);
        hasResult |= result != null;
        text = result == null ? "null" : "=" + resultType.formatText(result, context);
      } catch (SqlException _) {
        text = "error";
      }
      checksum.update((text + "\n").getBytes(StandardCharsets.UTF_8));
    }
    checksumsByName.merge(name, "%08x".formatted(checksum.getValue()), String::concat);
    if (!hasResult) {
      namesWithoutResult.add(name);
    }
  }

  private static String formatTypes(List<DataType> types) {
    return types.stream().map(DataType::getName).collect(Collectors.joining(",", "(", ")"));
  }
}
