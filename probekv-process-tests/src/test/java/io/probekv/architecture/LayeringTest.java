package io.probekv.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class LayeringTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/probekv-sim/"))
          .importPackages("io.probekv");
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.probekv.core..", "io.probekv.protocol.."
  };

  @Test
  void modulesDependOnlyOnLowerLayers() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String name :
        List.of("protocol", "core", "transport", "client", "server", "bench", "cli")) {
      layers = layers.layer(name).definedBy("io.probekv." + name + "..");
    }
    layers
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol", "transport")
        .whereLayer("server")
        .mayOnlyAccessLayers("protocol", "core", "transport")
        .whereLayer("bench")
        .mayOnlyAccessLayers("protocol", "transport", "client")
        .check(CLASSES);
  }

  @Test
  void coreAndServerPackagesHaveNoCycles() {
    slices().matching("io.probekv.core.(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.probekv.server.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void corePackagesUseOnlyTheirListedDependencies() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String name :
        List.of(
            "runtime",
            "storage",
            "lock",
            "deadlock",
            "replication",
            "placement",
            "txn",
            "shard",
            "node")) {
      layers = layers.layer(name).definedBy("io.probekv.core." + name + "..");
    }
    layers
        .whereLayer("runtime")
        .mayNotAccessAnyLayer()
        .whereLayer("storage")
        .mayOnlyAccessLayers("runtime")
        .whereLayer("lock")
        .mayOnlyAccessLayers("runtime")
        .whereLayer("deadlock")
        .mayOnlyAccessLayers("runtime", "lock")
        .whereLayer("replication")
        .mayOnlyAccessLayers("runtime", "storage")
        .whereLayer("placement")
        .mayOnlyAccessLayers("runtime", "storage", "replication")
        .whereLayer("txn")
        .mayOnlyAccessLayers("runtime", "storage", "deadlock")
        .whereLayer("shard")
        .mayOnlyAccessLayers("runtime", "storage", "replication", "lock", "deadlock")
        .check(CLASSES);
  }

  @Test
  void onlyStorageUsesRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.probekv.server.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.rocksdb..")
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoIoOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\..*\\.(Thread|ThreadLocalRandom|SecureRandom|File|CompletableFuture|\\w+Executor.*|Executor.+|ForkJoin.*)")
        .check(CLASSES);
  }

  /**
   * The shared log receives each loop as an {@link Executor}, to return completions from the sync
   * thread.
   */
  @Test
  void onlyTheSharedLogUsesAnExecutor() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .resideOutsideOfPackage("io.probekv.core.storage.log")
        .should()
        .dependOnClassesThat()
        .areAssignableTo(Executor.class)
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoSystemClock() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @Test
  void stateMachinesHaveNoReassignableStaticFields() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .beFinal()
        .check(CLASSES);
  }
}
