package dev.quorate.cluster;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.quorate.sql.ast.DdlStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Maven forbids only cycles; these rules also forbid the use of most transitive dependencies. */
class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.quorate");

  @Test
  void modulesUseOnlyTheirAllowedDependencies() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("replication")
        .definedBy("dev.quorate.replication..")
        .layer("storage")
        .definedBy("dev.quorate.storage..")
        .layer("transaction")
        .definedBy("dev.quorate.transaction..")
        .layer("sql")
        .definedBy("dev.quorate.sql..")
        .layer("pgwire")
        .definedBy("dev.quorate.pgwire..")
        .layer("server")
        .definedBy("dev.quorate.server..")
        .layer("jdbc")
        .definedBy("dev.quorate.jdbc..")
        .layer("cli")
        .definedBy("dev.quorate.cli..")
        .whereLayer("replication")
        .mayNotAccessAnyLayer()
        .whereLayer("storage")
        .mayOnlyAccessLayers("replication")
        .whereLayer("transaction")
        .mayOnlyAccessLayers("replication", "storage")
        .whereLayer("sql")
        .mayOnlyAccessLayers("transaction")
        .whereLayer("pgwire")
        .mayNotAccessAnyLayer()
        .whereLayer("jdbc")
        .mayNotAccessAnyLayer()
        .whereLayer("cli")
        .mayOnlyAccessLayers("replication", "storage", "transaction", "pgwire", "server", "jdbc")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  /** Each package is a slice, including the module's root package and nested packages. */
  @ParameterizedTest
  @ValueSource(strings = {"transaction", "sql", "server"})
  void packagesHaveNoCycles(String module) {
    slices()
        .matching("dev.quorate.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAPackage("dev.quorate." + module + "..")));
  }

  @Test
  void transactionApiDoesNotUseItsImplementation() {
    noClasses()
        .that()
        .resideInAPackage("dev.quorate.transaction")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.quorate.transaction.*..")
        .check(CLASSES);
  }

  @Test
  void sqlUsesOnlyTheTransactionApi() {
    noClasses()
        .that()
        .resideInAPackage("dev.quorate.sql..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.quorate.transaction.*..")
        .check(CLASSES);
  }

  /** The server executes transaction and session commands. Other statements have effects. */
  @Test
  void serverInspectsNoSyntaxOfTheStatementsThatItRoutes() {
    noClasses()
        .that()
        .resideInAPackage("dev.quorate.server..")
        .should()
        .dependOnClassesThat(
            nameMatching(".*\\.ast\\.((Data|Ddl|Utility)Statement|FromItem|Trees)\\b.*")
                // The definition of a temporary table has one.
                .and(not(name(DdlStatement.OnCommit.class.getName()))))
        .check(CLASSES);
  }

  @Test
  void replicationHasNoInputOutputThreadOrClock() {
    noClasses()
        .that()
        .resideInAPackage("dev.quorate.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "java.util.concurrent..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, java.time.Clock.class, java.time.Instant.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  @Test
  void onlyStorageUsesRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.quorate.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.rocksdb..")
        .check(CLASSES);
  }

  @Test
  void onlyTheProtocolTheServerAndTheBenchmarkDriverUseSockets() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.quorate.pgwire..", "dev.quorate.server..", "dev.quorate.cli.bench.driver")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.netty.channel..")
        .check(CLASSES);
  }
}
