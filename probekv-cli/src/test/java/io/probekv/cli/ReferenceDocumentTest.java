package io.probekv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class ReferenceDocumentTest {
  private static final Pattern OPTION = Pattern.compile("--[a-z0-9-]+");

  @ParameterizedTest
  @ValueSource(strings = {"server", "cluster start"})
  void tableListsExactlyTheOptionsOfItsCommand(String commandName) throws IOException {
    CommandLine command = Main.createCommandLine();
    for (String word : commandName.split(" ", -1)) {
      command = command.getSubcommands().get(word);
    }
    List<String> expected =
        command.getCommandSpec().options().stream()
            .filter(option -> !option.usageHelp() && !option.versionHelp())
            .map(option -> option.longestName())
            .toList();
    assertThat(
            Files.readAllLines(Path.of("../docs/reference.md")).stream()
                .dropWhile(line -> !line.equals("## `probekv " + commandName + "`"))
                .skip(1)
                .takeWhile(line -> !line.startsWith("## "))
                .filter(line -> line.startsWith("| `--"))
                .flatMap(row -> OPTION.matcher(row.substring(0, row.indexOf('|', 1))).results())
                .map(MatchResult::group))
        .containsExactlyInAnyOrderElementsOf(expected);
  }
}
