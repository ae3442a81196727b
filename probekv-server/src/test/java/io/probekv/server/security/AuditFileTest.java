package io.probekv.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.AuditEvents;
import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditFileTest {
  @TempDir Path directory;
  private Path path;
  private AuditFile log;

  @BeforeEach
  void openFile() throws IOException {
    path = directory.resolve("audit.log");
    log = new AuditFile(path, new SimpleMeterRegistry());
  }

  @Test
  void followsARenameAndATruncation() throws IOException {
    recordDenial("ann");
    log.writeEvents();
    Path rotated = Files.move(path, directory.resolve("audit.log.1"));
    recordDenial("b\"o\nb\ud800");
    assertThat(readField("user")).containsExactly("b\"o\nb?");
    assertThat(Files.readAllLines(rotated)).hasSize(1);

    Files.write(path, new byte[0]);
    recordDenial("cy");
    assertThat(readField("user")).containsExactly("cy");
  }

  @Test
  void truncationSplitsNoSurrogatePair() throws IOException {
    recordDenial("a".repeat(299) + "\ud83d\ude00");
    recordDenial("a".repeat(298) + "\ud83d\ude00b");

    assertThat(readField("user"))
        .containsExactly("a".repeat(299) + "...", "a".repeat(298) + "\ud83d\ude00...");
  }

  @Test
  void incompleteLineOfACrashIsRemovedAndCounted() throws IOException {
    recordDenial("ann");
    log.writeEvents();
    String line = Files.readString(path);
    for (int length : new int[] {1, 40}) {
      Files.writeString(path, line + line.substring(0, length));
      log = new AuditFile(path, new SimpleMeterRegistry());
      recordDenial("bob");

      assertThat(readField("event"))
          .containsExactly("access_denied", "access_denied", "events_dropped");
    }
  }

  @Test
  void administrationIsLoggedOrRefused() throws IOException {
    AccessGuard guard = new AccessGuard(new Grant("root", Role.ADMIN, ""), "h:1", log);
    Request split = new ClusterRequest.Split(1);
    IntStream.range(0, 20_000).forEach(index -> recordDenial("user" + index % 100));
    int acceptedCount = 0;
    while (acceptedCount < 20_000 && guard.checkRequest(split) == null) {
      guard.recordAdministration(split, reply -> {}).accept(new Reply.Ok());
      acceptedCount++;
    }

    assertThat(acceptedCount).isEqualTo(4096);
    assertThat(guard.checkRequest(new TxnRequest.Rollback(1))).isNull();
    assertThat(readField("event")).filteredOn("split"::equals).hasSize(2 * acceptedCount);
    assertThat(guard.checkRequest(split)).isNull();
  }

  @Test
  void requestWithoutItsEffectIsAFailure() throws IOException {
    AccessGuard guard = new AccessGuard(new Grant("root", Role.ADMIN, ""), "h:1", log);
    Request kill = new InspectRequest.Kill(new TxnId(1, 0, 1, 1));
    for (InspectReply.Killed.Result result : InspectReply.Killed.Result.values()) {
      guard.recordAdministration(kill, reply -> {}).accept(new InspectReply.Killed(result));
    }
    guard
        .recordAdministration(
            new ClusterRequest.Feed(0, new FeedRequest.SetRetention(0, true)), reply -> {})
        .accept(ClusterReply.createRedirect(2));

    assertThat(readField("result"))
        .filteredOn(result -> !result.equals("requested"))
        .containsExactly("success", "failure", "failure", "failure");
  }

  @Test
  void floodOfOneUserIsCountedAndDisplacesNoOther() throws IOException {
    IntStream.range(0, 100_000).forEach(index -> recordDenial("ann"));
    recordDenial("bob");
    log.endSecond();

    assertThat(readField("user")).hasSize(AuditFile.MAX_EVENTS_PER_SECOND + 2).contains("bob");
    assertThat(readField("detail")).last().isEqualTo("99800 further events in the last second");
  }

  @Test
  void eventsSurviveAnUnwritableFileAndLaterOnesAreCounted() throws IOException {
    Files.delete(path);
    Files.createDirectory(path);
    IntStream.range(0, 20_000)
        .forEach(
            index -> {
              recordDenial("user" + index);
              log.endSecond();
            });
    log.writeEvents();
    Files.delete(path);

    assertThat(readField("detail")).hasSize(16_385).last().isEqualTo("3616 events");
  }

  @Test
  void activityIsLoggedOncePerConnection() throws IOException {
    for (String address : List.of("h:1", "h:1", "h:2")) {
      new AccessGuard(new Grant("ann", Role.READ_ONLY, ""), address, log)
          .checkRequest(new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of(""), new byte[0], 1));
    }

    assertThat(readField("address")).containsExactly("h:1", "h:2");
  }

  @Test
  void changesOfUsersAndFailuresHaveNoSecret() throws IOException {
    CredentialDirectory credentials = CredentialDirectory.create(directory, List.of("db1"));
    String password =
        Files.readString(credentials.addUser("ann", Role.READ_ONLY).resolve("password"));
    credentials.addUser("bob", Role.READ_ONLY);
    Authenticator authenticator =
        Authenticator.loadFrom(credentials.getServerDirectory(), "db1", new SimpleMeterRegistry())
            .withAuditLog(log);
    credentials.addUser("cy", Role.READ_WRITE, KeyPatterns.parseList("cy*"), false);
    Path users = credentials.getServerDirectory().resolve(UserFile.NAME);
    Files.writeString(
        users,
        Files.readString(users).replace("ann read-only", "ann admin").replace("bob", "# bob"));
    authenticator.pollFiles();
    authenticator.pollFiles();
    authenticator.recordFailure(password.substring(1), "h:1");

    assertThat(readField("event"))
        .containsExactlyInAnyOrder(
            "user_loaded", "user_loaded", "user_changed", "user_added", "user_removed", "login");
    assertThat(readField("detail"))
        .contains("role admin; was role read-only", "role read-write keys=cy*");
    assertThat(Files.readString(path)).doesNotContainPattern("\\p{XDigit}{16}");
  }

  private void recordDenial(String user) {
    log.recordEvent(
        new AuditLog.Event(user, "h:1", AuditEvents.ACCESS_DENIED, AuditLog.Result.DENIED, ""));
  }

  private List<String> readField(String name) throws IOException {
    log.writeEvents();
    ObjectMapper json = new ObjectMapper();
    List<String> values = new ArrayList<>();
    for (String line : Files.readAllLines(path)) {
      values.add(json.readTree(line).get(name).asText());
    }
    return values;
  }
}
