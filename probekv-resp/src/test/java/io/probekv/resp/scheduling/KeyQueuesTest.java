package io.probekv.resp.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.resp.command.Job;
import io.probekv.resp.command.RecordLifetime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyQueuesTest {
  @Test
  void commandIsBlockedExactlyWhileAnEarlierOneConflicts() {
    Random random = new Random(1);
    Set<JobEntry> blockedEntries = new HashSet<>();
    KeyQueues queues = new KeyQueues(entry -> assertThat(blockedEntries.remove(entry)).isTrue());
    List<JobEntry> entries = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(12) >= entries.size()) {
        JobEntry entry = createEntry(step, random);
        entries.add(entry);
        queues.addEntry(entry);
        if (entry.blockedKeyCount > 0) {
          blockedEntries.add(entry);
        }
      } else {
        queues.removeEntry(entries.remove(random.nextInt(entries.size())));
      }
      for (int i = 0; i < entries.size(); i++) {
        JobEntry entry = entries.get(i);
        assertThat(blockedEntries.contains(entry))
            .isEqualTo(entries.subList(0, i).stream().anyMatch(other -> hasConflict(other, entry)));
      }
    }
  }

  private static JobEntry createEntry(int index, Random random) {
    List<Operation> operations = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      long floor = random.nextInt(4) == 0 ? 0 : Write.NO_FLOOR;
      operations.add(new Write.Add(Key.of("key" + random.nextInt(4)), 1, floor));
    }
    return new JobEntry(
        new Job.Execute(
            null,
            Key.of("id" + index),
            new RecordLifetime(0, 0),
            0,
            new byte[0],
            null,
            "",
            operations),
        0,
        false,
        0);
  }

  private static boolean hasConflict(JobEntry first, JobEntry second) {
    Map<Key, Boolean> uses = KeyQueues.listKeyUses(second.job);
    return KeyQueues.listKeyUses(first.job).entrySet().stream()
        .anyMatch(
            use -> uses.containsKey(use.getKey()) && !(use.getValue() && uses.get(use.getKey())));
  }
}
