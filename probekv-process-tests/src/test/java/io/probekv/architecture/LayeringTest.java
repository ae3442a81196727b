package io.probekv.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class LayeringTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.probekv");
  private static final Map<String, Set<String>> ALLOWED_CORE_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("auth", Set.of()),
          Map.entry("clock", Set.of("expiry", "replication", "runtime", "shard")),
          Map.entry("collection", Set.of()),
          Map.entry("runtime", Set.of("flow")),
          Map.entry("storage", Set.of("runtime")),
          Map.entry("expiry", Set.of("storage")),
          Map.entry("feed", Set.of("storage")),
          Map.entry("snapshot", Set.of("expiry", "storage")),
          Map.entry("flow", Set.of("collection")),
          Map.entry("stripe", Set.of("collection", "runtime", "storage")),
          Map.entry("legacy", Set.of("expiry", "replication", "shard", "storage")),
          Map.entry("lock", Set.of("collection", "runtime")),
          Map.entry("deadlock", Set.of("collection", "flow", "lock", "runtime")),
          Map.entry("replication", Set.of("flow", "runtime", "storage")),
          Map.entry("placement", Set.of("replication", "runtime", "storage")),
          Map.entry("loss", Set.of("placement", "replication", "runtime")),
          Map.entry("txn", Set.of("deadlock", "flow", "runtime", "storage", "stripe")),
          Map.entry(
              "shard",
              Set.of(
                  "collection",
                  "deadlock",
                  "expiry",
                  "feed",
                  "flow",
                  "lock",
                  "replication",
                  "runtime",
                  "snapshot",
                  "storage",
                  "stripe")),
          Map.entry(
              "node",
              Set.of(
                  "clock",
                  "deadlock",
                  "flow",
                  "loss",
                  "placement",
                  "replication",
                  "runtime",
                  "shard",
                  "storage",
                  "stripe",
                  "txn")));
  private static final String LEGACY_PACKAGE = "io.probekv.core.legacy";
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.probekv.core..", "io.probekv.protocol..", "io.probekv.resp.."
  };

  @Test
  void modulesDependOnlyOnLowerLayers() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String name :
        List.of(
            "protocol",
            "core",
            "resp",
            "transport",
            "client",
            "server",
            "backup",
            "bench",
            "cli")) {
      layers = layers.layer(name).definedBy("io.probekv." + name + "..");
    }
    layers
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("resp")
        .mayOnlyAccessLayers("protocol", "core")
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol", "transport")
        .whereLayer("server")
        .mayOnlyAccessLayers("protocol", "core", "resp", "transport", "client")
        .whereLayer("backup")
        .mayOnlyAccessLayers("protocol", "transport", "client", "server")
        .whereLayer("bench")
        .mayOnlyAccessLayers("protocol", "transport", "client")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    for (String pattern :
        List.of(
            "core.(*)..",
            "core.(**)",
            "protocol.(**)",
            "resp.(**)",
            "server.(*)..",
            "server.(**)",
            "bench.(**)")) {
      slices()
          .matching("io.probekv." + pattern)
          .should()
          .beFreeOfCycles()
          .ignoreDependency(alwaysTrue(), resideInAPackage(LEGACY_PACKAGE))
          .check(CLASSES);
    }
  }

  /** A reader of an old format builds the record that calls it, so the other rules ignore it. */
  @Test
  void onlyStoredRecordsUseTheReadersOfOldFormats() {
    classes()
        .that()
        .resideInAPackage(LEGACY_PACKAGE)
        .should()
        .onlyHaveDependentClassesThat()
        .haveNameMatching(
            ".*\\.(legacy\\.\\w+|EntryTypes|HardState|ReplicaRecord|ShardCommand|ShardMetadata)(\\$.*)?")
        .check(CLASSES);
  }

  @Test
  void corePackagesUseOnlyTheirListedDependencies() {
    Map<String, Set<String>> dependenciesByPackage = new HashMap<>();
    for (JavaClass origin : CLASSES) {
      String originPackage = findCorePackage(origin);
      if (originPackage == null) {
        continue;
      }
      origin.getDirectDependenciesFromSelf().stream()
          .map(dependency -> findCorePackage(dependency.getTargetClass()))
          .filter(name -> name != null && !name.equals(originPackage) && !name.equals("legacy"))
          .forEach(
              dependenciesByPackage.computeIfAbsent(originPackage, name -> new HashSet<>())::add);
    }

    assertThat(dependenciesByPackage).containsOnlyKeys(ALLOWED_CORE_DEPENDENCIES.keySet());
    dependenciesByPackage.forEach(
        (name, dependencies) ->
            assertThat(dependencies).as(name).isSubsetOf(ALLOWED_CORE_DEPENDENCIES.get(name)));
  }

  /** Returns the package directly below {@code io.probekv.core}, or null outside the core. */
  private static String findCorePackage(JavaClass javaClass) {
    String name = javaClass.getPackageName();
    return name.startsWith("io.probekv.core.") ? name.split("\\.", -1)[3] : null;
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
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("io\\.netty\\.(?!buffer\\.ByteBuf$).*")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\..*\\.(Thread|ThreadLocalRandom|SecureRandom|File|CompletableFuture|\\w+Executor.*|Executor.+|ForkJoin.*)")
        .check(CLASSES);
  }

  @Test
  void coreAndProtocolUseNoNettyBuffers() {
    noClasses()
        .that()
        .resideInAnyPackage("io.probekv.core..", "io.probekv.protocol..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.netty..")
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
