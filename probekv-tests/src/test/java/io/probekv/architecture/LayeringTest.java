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
import org.junit.jupiter.api.Test;

final class LayeringTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.probekv");
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.probekv.core..", "io.probekv.protocol.."
  };

  @Test
  void modulesDependOnlyOnLowerLayers() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String name : List.of("protocol", "core", "client", "server", "bench", "cli")) {
      layers = layers.layer(name).definedBy("io.probekv." + name + "..");
    }
    layers
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("protocol", "core", "client")
        .whereLayer("bench")
        .mayOnlyAccessLayers("protocol", "client")
        .check(CLASSES);
  }

  @Test
  void coreAndServerPackagesHaveNoCycles() {
    slices().matching("io.probekv.core.(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.probekv.server.(*)..").should().beFreeOfCycles().check(CLASSES);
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
            "java\\..*\\.(Thread|ThreadLocalRandom|SecureRandom|File|CompletableFuture|Executors|.*ExecutorService|.*PoolExecutor|ForkJoin.*)")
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
