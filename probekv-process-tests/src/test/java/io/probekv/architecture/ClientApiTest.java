package io.probekv.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import io.probekv.client.ProbeKvClient;
import java.lang.module.ModuleDescriptor;
import java.lang.module.ModuleFinder;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An application can reach only value types from the packages that the client exports. */
final class ClientApiTest {
  private static final Set<String> API_PACKAGES =
      Set.of("io.probekv.client", "io.probekv.client.feed");
  private static final Set<String> VALUE_PACKAGES =
      Set.of("io.probekv.protocol", "io.probekv.protocol.cluster");

  @Test
  void moduleExportsOnlyTheApi() throws Exception {
    Path location =
        Path.of(ProbeKvClient.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    ModuleDescriptor module =
        ModuleFinder.of(location).find("io.probekv.client").orElseThrow().descriptor();
    assertThat(module.exports())
        .extracting(ModuleDescriptor.Exports::source)
        .hasSameElementsAs(API_PACKAGES);
    assertThat(module.requires())
        .filteredOn(
            required ->
                required.modifiers().contains(ModuleDescriptor.Requires.Modifier.TRANSITIVE))
        .extracting(ModuleDescriptor.Requires::name)
        .containsExactly("io.probekv.protocol");
  }

  @Test
  void signaturesReachNoWireOrNettyType() {
    JavaClasses imported =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("probekv-sim"))
            .importPackages("io.probekv.client", "io.probekv.protocol");
    Set<JavaClass> reachable = new HashSet<>();
    imported.stream()
        .filter(
            type ->
                API_PACKAGES.contains(type.getPackageName())
                    && isAccessible(type)
                    && type.getEnclosingClass().map(ClientApiTest::isAccessible).orElse(true))
        .forEach(type -> collectTypes(type, reachable));

    classes()
        .that(DescribedPredicate.describe("applications can reach", reachable::contains))
        .should(
            new ArchCondition<JavaClass>("expose only API, value and JDK types") {
              @Override
              public void check(JavaClass type, ConditionEvents events) {
                for (JavaClass exposed : listExposedTypes(type)) {
                  if (!isAllowed(exposed.getPackageName())) {
                    events.add(
                        SimpleConditionEvent.violated(
                            type, type.getName() + " exposes " + exposed.getName()));
                  }
                }
              }
            })
        .check(imported);
  }

  private static boolean isAllowed(String packageName) {
    return packageName.startsWith("java")
        || API_PACKAGES.contains(packageName)
        || VALUE_PACKAGES.contains(packageName);
  }

  private static void collectTypes(JavaClass type, Set<JavaClass> reachable) {
    if (type.getPackageName().startsWith("io.probekv")
        && isAllowed(type.getPackageName())
        && reachable.add(type)) {
      listExposedTypes(type).forEach(exposed -> collectTypes(exposed, reachable));
    }
  }

  /** Returns the types in the supertypes and accessible members, with their type arguments. */
  private static Set<JavaClass> listExposedTypes(JavaClass type) {
    Set<JavaClass> exposed = new HashSet<>();
    type.getSuperclass().ifPresent(parent -> exposed.addAll(parent.getAllInvolvedRawTypes()));
    type.getInterfaces().forEach(parent -> exposed.addAll(parent.getAllInvolvedRawTypes()));
    for (JavaMember member : type.getMembers()) {
      if (isAccessible(member)) {
        exposed.addAll(member.getAllInvolvedRawTypes());
      }
    }
    return exposed;
  }

  private static boolean isAccessible(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC)
        || element.getModifiers().contains(JavaModifier.PROTECTED);
  }
}
