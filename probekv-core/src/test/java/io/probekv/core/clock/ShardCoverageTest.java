package io.probekv.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.LogSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A membership is written as {@code VOTERS/LEARNERS/STAYING_VOTERS}, with one digit per server. */
final class ShardCoverageTest {
  private static final int SERVER_COUNT = 4;

  /** One server's answer. A silent server has {@code lastIndex} -1, and an empty disk 0. */
  private record Answer(int lastIndex, boolean isProven) {}

  private static final Answer SILENT = new Answer(-1, false);

  @ParameterizedTest
  @CsvSource({
    "123//, 12, '', ''",
    "123//, 1, '', 23",
    "123//, '', 123, ''",
    "123//, 2, 1, 3",
    "234//, 23, 1, ''",
    "2//, 1, '', 2",
    "1//, '', 1, ''",
    "1/2/, 1, '', ''",
    "1/2/, '', 1, ''",
    "1/23/, 1, '', ''",
    "12//, 1, '', ''",
    "12//, '', 1, 2",
    "12/3/, 1, '', 23",
    "123/6/, 12, '', ''",
    "123/6/, 13, '', ''",
    "123/6/, '', 123, ''",
    "1236//12, 12, '', ''",
    "1236//12, 13, '', 26",
    "1236//12, 23, 1, 6",
    "1236//12, 123, '', ''"
  })
  void waitsExactlyForServersThatMayFormAQuorum(
      String membership, String provenIds, String unprovenIds, String expectedIds) {
    List<Membership> log = parseLog(membership);
    ShardCoverage coverage = new ShardCoverage();
    parseIds(provenIds).forEach(id -> addAnswer(coverage, id, log, new Answer(1, true)));
    parseIds(unprovenIds).forEach(id -> addAnswer(coverage, id, log, new Answer(1, false)));

    assertThat(coverage.listAwaitedServers(createMap(log))).isEqualTo(parseIds(expectedIds));
  }

  @Test
  void outdatedReplicaWaitsIfTheOtherVotersHaveNoLogAnyMore() {
    List<Membership> log = parseLog("123//");
    ShardCoverage coverage = new ShardCoverage();
    addAnswer(coverage, 1, log, new Answer(1, true));
    coverage.addReport(2, List.of());
    coverage.addReport(3, List.of());

    assertThat(coverage.listAwaitedServers(createMap(log))).containsExactly(2, 3);
  }

  @Test
  void waitsForSlotsThatASplitHasTakenFromTheReportedShard() {
    List<Membership> log = parseLog("123//");
    ShardCoverage coverage = new ShardCoverage();
    List<LogSummary> parent =
        List.of(new LogSummary(1, 0, 100, new LogPosition(1, 5), log.get(0), log.get(0), true));
    coverage.addReport(1, parent);
    coverage.addReport(2, parent);

    assertThat(coverage.listAwaitedServers(createMap(log))).containsExactly(3);
  }

  /**
   * Tries every prefix of {@code entries} on every server, every set of silent and unproven
   * servers, and one unproven server that has lost any suffix. An entry repeats the newest
   * membership.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "123// 123/4/ 123/4/ 1234//12 1234//12 124// 124//",
        "123// 123/4/ 1234//12 1234//12 123// 123//",
        "123// 123/4/ 1234//12 1234// 1234// 234// 234//",
        "12// 12/3/ 12/3/ 123// 123//"
      })
  void coveredShardHasEveryCommittedEntryInAReportedLog(String entries) {
    List<Membership> log = parseLog(entries);
    Set<List<Answer>> incompleteAnswers = new HashSet<>();
    for (List<Integer> lastIndexes : listTuples(log.size() + 1)) {
      int commitIndex = computeCommitIndex(log, lastIndexes);
      int maxIndex = lastIndexes.stream().reduce(0, Math::max);
      // A leader appends a membership only after the previous one has committed.
      if (commitIndex > 1 && findPreviousMembership(log, maxIndex).index() <= commitIndex) {
        addIncompleteAnswers(lastIndexes, commitIndex, incompleteAnswers);
      }
    }

    assertThat(incompleteAnswers).hasSizeGreaterThan(100);
    for (List<Answer> answers : incompleteAnswers) {
      ShardCoverage coverage = new ShardCoverage();
      for (int id = 1; id <= SERVER_COUNT; id++) {
        addAnswer(coverage, id, log, answers.get(id - 1));
      }
      assertThat(coverage.listAwaitedServers(createMap(log))).as("%s", answers).isNotEmpty();
    }
  }

  /** Collects the answers after a restart in which no log reaches {@code commitIndex}. */
  private static void addIncompleteAnswers(
      List<Integer> lastIndexes, int commitIndex, Set<List<Answer>> incompleteAnswers) {
    for (List<Integer> kinds : listTuples(3)) {
      List<Answer> answers = new ArrayList<>();
      for (int index = 0; index < SERVER_COUNT; index++) {
        int kind = kinds.get(index);
        answers.add(kind == 0 ? SILENT : new Answer(lastIndexes.get(index), kind == 1));
      }
      List<Integer> holderIndexes =
          IntStream.range(0, SERVER_COUNT)
              .filter(index -> answers.get(index).lastIndex() >= commitIndex)
              .boxed()
              .toList();
      if (holderIndexes.isEmpty()) {
        incompleteAnswers.add(answers);
      } else if (holderIndexes.size() == 1 && !answers.get(holderIndexes.get(0)).isProven()) {
        for (int oldIndex = 0; oldIndex < commitIndex; oldIndex++) {
          answers.set(holderIndexes.get(0), new Answer(oldIndex, false));
          incompleteAnswers.add(List.copyOf(answers));
        }
      }
    }
  }

  /** Returns the last index that a quorum of its own entry's membership has. */
  private static int computeCommitIndex(List<Membership> log, List<Integer> lastIndexes) {
    int commitIndex = 0;
    for (int index = 1; index <= log.size(); index++) {
      int entryIndex = index;
      Set<Integer> holderIds =
          IntStream.rangeClosed(1, SERVER_COUNT)
              .filter(id -> lastIndexes.get(id - 1) >= entryIndex)
              .boxed()
              .collect(Collectors.toSet());
      if (!log.get(index - 1).containsQuorum(holderIds)) {
        break;
      }
      commitIndex = index;
    }
    return commitIndex;
  }

  /** Returns the membership whose commit is implied by a log that ends at {@code lastIndex}. */
  private static Membership findPreviousMembership(List<Membership> log, int lastIndex) {
    return log.get(Math.max(0, (int) log.get(lastIndex - 1).index() - 2));
  }

  private static void addAnswer(
      ShardCoverage coverage, int serverId, List<Membership> log, Answer answer) {
    if (answer.lastIndex() == 0) {
      ShardInfo shard = createMap(log).shards().get(0);
      coverage.addReport(serverId, List.of(LogSummary.createEmpty(shard, answer.isProven())));
    } else if (answer.lastIndex() > 0) {
      LogSummary summary =
          new LogSummary(
              1,
              0,
              Key.SLOT_COUNT,
              new LogPosition(1, answer.lastIndex()),
              log.get(answer.lastIndex() - 1),
              findPreviousMembership(log, answer.lastIndex()),
              answer.isProven());
      coverage.addReport(serverId, List.of(summary));
    }
  }

  /** Lists every tuple of one value below {@code bound} for each server. */
  private static List<List<Integer>> listTuples(int bound) {
    List<List<Integer>> tuples = new ArrayList<>();
    for (int code = 0; code < Math.pow(bound, SERVER_COUNT); code++) {
      tuples.add(
          IntStream.iterate(code, rest -> rest / bound)
              .limit(SERVER_COUNT)
              .mapToObj(rest -> rest % bound)
              .toList());
    }
    return tuples;
  }

  /** The map shows only the first membership. */
  private static ClusterMap createMap(List<Membership> log) {
    ShardInfo shard = new ShardInfo(1, 0, Key.SLOT_COUNT, log.get(0).voters(), 1);
    return new ClusterMap(1, 1, List.of(), List.of(shard), List.of(1));
  }

  private static List<Membership> parseLog(String entries) {
    List<Membership> log = new ArrayList<>();
    String previousEntry = "";
    for (String entry : entries.split(" ", -1)) {
      String[] parts = entry.split("/", -1);
      log.add(
          entry.equals(previousEntry)
              ? log.get(log.size() - 1)
              : new Membership(
                  log.size() + 1L, parseIds(parts[0]), parseIds(parts[1]), parseIds(parts[2])));
      previousEntry = entry;
    }
    return log;
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(digit -> digit - '0').toList();
  }
}
