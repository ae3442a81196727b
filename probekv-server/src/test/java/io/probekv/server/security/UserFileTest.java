package io.probekv.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UserFileTest {
  private static final String LINE = UserFile.formatLine("ann", Role.READ_WRITE, "secret");
  private static final String LIMITED_LINE =
      UserFile.formatLine(
          "bob", Role.READ_WRITE, "other", KeyPatterns.parseList("{*}:refund:*,refunds:*"), true);
  @TempDir Path directory;

  private UserFile parseText(String text) throws IOException {
    return UserFile.readFrom(Files.writeString(directory.resolve(UserFile.NAME), text));
  }

  @Test
  void acceptsByteOrderMarkCommentsTabsAndCrlf() throws IOException {
    UserFile users =
        parseText(
            "\uFEFF# users\r\n\r\n" + LINE.replace(' ', '\t').replace("\n", " # billing\r\n"));
    assertThat(users.authenticate("ann", "secret".getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(Role.READ_WRITE);
    assertThat(users.authenticate("ann", new byte[0])).isNull();
    assertThat(users.findRole("bob")).isNull();
  }

  @Test
  void invalidLineIsNamedWithoutItsPassword() {
    assertThatThrownBy(() -> parseText(LINE + "bob admin plaintext"))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("plaintext");
    assertThatThrownBy(() -> parseText(LINE + LINE)).hasMessageContaining("appears twice");
    assertThatThrownBy(() -> parseText(LINE.replace("read-write", "server")))
        .hasMessageContaining("role 'server'");
  }

  @Test
  void noBreakSpaceIsASpace() throws IOException {
    assertThatThrownBy(() -> parseText(LINE.replace("ann ", "\u00A0")))
        .hasMessageContaining("line 1");
    assertThat(parseText("\u00A0" + LINE.replace("\n", "\u00A0\n\u00A0\n")).findRole("ann"))
        .isEqualTo(Role.READ_WRITE);
  }

  @Test
  void limitedUserIsACommentForRelease1() throws IOException {
    KeyPatterns keys = KeyPatterns.parseList("*#x,{*}:b=*");
    String line = UserFile.formatLine("bob", Role.READ_ONLY, "secret", keys, true);

    assertThat(line).startsWith("#");
    assertThat(parseText(line.replace(",", ", ").replace("\n", " # team\r\n")).findGrant("bob"))
        .returns(keys, Grant::keys)
        .returns(true, Grant::isBatch);
    assertThat(parseText("# " + line).findGrant("bob")).isNull();
  }

  @Test
  void readsTheAttributesOfRelease120WithoutAFinalLineBreak() throws IOException {
    UserFile users = parseText("#since-1.2 " + LINE.replace("\n", " keys=a:*"));
    assertThat(users.findGrant("ann")).returns(KeyPatterns.parseList("a:*"), Grant::keys);
  }

  @Test
  void noPartOfANewFileGrantsOtherRightsAtAStart() throws IOException {
    String content = UserFile.appendLine(LINE, LIMITED_LINE);
    Grant expected = parseText(content).findGrant("bob");
    for (int length = 0; length < content.length(); length++) {
      try {
        assertThat(parseText(content.substring(0, length)).findGrant("bob")).isIn(null, expected);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining(" line ");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "loaded", "unmarked"})
  void noPartOfAFileOfRelease120GrantsOtherRightsAtAReload(String variant) throws IOException {
    String content =
        LINE
            + (variant.equals("unmarked") ? LIMITED_LINE.replace("#since-1.2 ", "") : LIMITED_LINE);
    Grant expected = parseText(content).findGrant("bob");
    Path file = directory.resolve(UserFile.NAME);
    for (int length = 0; length <= content.length(); length++) {
      Files.writeString(file, variant.equals("new") ? LINE : content);
      UserFileWatcher watcher = new UserFileWatcher(file, () -> false);
      Files.writeString(file, content.substring(0, length));
      watcher.pollFile();
      watcher.pollFile();
      assertThat(watcher.getUsers().findGrant("bob")).isIn(null, expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "keys=",
        "keys=a,",
        "key=a",
        "keys=a b",
        "keys=a keys=b",
        "keys='a*'",
        "keys=[a,b]",
        "keys=acct[:-][0-9]*",
        "priority=low"
      })
  void invalidAttributeRefusesTheFile(String attributes) {
    assertThatThrownBy(() -> parseText(LINE.replace("\n", " " + attributes)))
        .hasMessageContaining("line 1");
  }
}
