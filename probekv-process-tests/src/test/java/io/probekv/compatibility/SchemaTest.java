package io.probekv.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares every message and stored record with its layout in the last release. */
final class SchemaTest {
  private static final Path RELEASED_SCHEMA = Path.of("src/test/resources/released-schema.txt");
  private static final String HEADER = "# Checked by SchemaTest. Cluster version ";
  private static final String RECORD_COMMAND =
      "mvn -Dquick test -Dtest=SchemaTest -Dsurefire.failIfNoSpecifiedTests=false"
          + " -Dprobekv.schema.record=true";

  private static List<Class<?>> rootTypes;
  private static int releasedVersion;
  private static List<String> releasedLines;

  @BeforeAll
  static void loadSchema() throws IOException {
    rootTypes = findRootTypes();
    if (Boolean.getBoolean("probekv.schema.record")) {
      int version = ClusterVersions.getNewestSupported();
      List<String> lines = new ArrayList<>(List.of(HEADER + version));
      lines.addAll(new Schema(rootTypes, version).formatLines());
      Files.write(RELEASED_SCHEMA, lines);
    }
    List<String> lines = Files.readAllLines(RELEASED_SCHEMA);
    releasedVersion = Integer.parseInt(lines.get(0).substring(HEADER.length()));
    releasedLines = lines.subList(1, lines.size());
  }

  @Test
  void releasedTypesChangeOnlyByAdditions() {
    List<String> changes = new Schema(rootTypes, releasedVersion).findChanges(releasedLines);
    assertThat(changes)
        .withFailMessage(
            """
            Servers, clients or data of the last release would misread these types:
            %s
            Restore each layout, and mark what you add with @Since(%d); see docs/compatibility.md.
            After a pure rename, make the same rename in %s.
            Only to cut a release, record the schema: %s
            """,
            String.join("\n", changes), releasedVersion + 1, RELEASED_SCHEMA, RECORD_COMMAND)
        .isEmpty();
  }

  @Test
  void buildSupportsTheReleasedVersionAndAtMostOneMore() {
    assertThat(ClusterVersions.getOldestSupported()).isLessThanOrEqualTo(releasedVersion);
    assertThat(ClusterVersions.getNewestSupported())
        .as("each release must record its schema: %s", RECORD_COMMAND)
        .isBetween(releasedVersion, releasedVersion + 1);
    assertThat(new Schema(rootTypes, ClusterVersions.getNewestSupported()).getLaterAdditions())
        .as("these additions need a higher ClusterVersions.getNewestSupported()")
        .isEmpty();
  }

  @Test
  void releasedClientsCanReadEveryReply() {
    assertThat(findUnreadableAdditions(Reply.class, releasedVersion))
        .as(
            "a released client cannot read these; inside a reply, add only components with"
                + " @Since(ignorable = true), or add a reply to a new request")
        .isEmpty();
  }

  @Test
  void detectsEachKindOfIncompatibleChange() {
    String prefix = "compatibility.SchemaTest.";
    Schema schema = new Schema(List.of(Sample.class), 1);
    List<String> lines = schema.formatLines();
    assertThat(lines)
        .containsExactly(
            prefix + "Level = enum(0 LOW, 2 HIGH)",
            prefix + "Sample = variants(1 " + prefix + "Sample.First)",
            prefix + "Sample.First = record(@Fixed long id, List<" + prefix + "Level> levels)");
    assertThat(schema.findChanges(lines)).isEmpty();
    String[][] edits = {
      {"2 HIGH", "1 HIGH"}, {"(1 ", "(3 "}, {"@Fixed ", ""}, {" id", " age"}, {"Level =", "Tier ="}
    };
    for (String[] edit : edits) {
      assertThat(
              schema.findChanges(
                  lines.stream().map(line -> line.replace(edit[0], edit[1])).toList()))
          .hasSize(1);
    }
    assertThat(findUnreadableAdditions(Sample.class, 1))
        .containsExactlyInAnyOrder("Level.MEDIUM", "First.limit");
  }

  private static List<String> findUnreadableAdditions(Class<?> replyType, int version) {
    return new Schema(List.of(replyType), version)
        .getLaterAdditions().stream()
            .filter(addition -> !addition.owner().equals(replyType))
            .filter(addition -> !(addition.owner().isRecord() && addition.since().ignorable()))
            .map(addition -> addition.owner().getSimpleName() + "." + addition.name())
            .toList();
  }

  /** Returns the type of every {@link Codec} field. A benchmark's machines all run one build. */
  private static List<Class<?>> findRootTypes() {
    List<Class<?>> types = new ArrayList<>();
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.probekv")
            .stream()
            .filter(type -> !type.getPackageName().startsWith("io.probekv.bench"))
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(Codec.class))
            .map(JavaField::reflect)
            .forEach(
                field -> {
                  Type argument =
                      ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0];
                  if (argument instanceof Class<?> type) {
                    types.add(type);
                  }
                });
    return types;
  }

  enum Level {
    LOW,
    @Since(2)
    MEDIUM,
    HIGH
  }

  sealed interface Sample {
    @Tag(1)
    record First(
        @Fixed long id,
        List<Level> levels,
        @Since(2) int limit,
        @Since(value = 2, ignorable = true) int hint)
        implements Sample {}

    @Since(2)
    @Tag(2)
    record Second() implements Sample {}
  }
}
