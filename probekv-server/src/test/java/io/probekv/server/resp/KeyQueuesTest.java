package io.probekv.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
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
    Set<ReplySlot> blockedSlots = new HashSet<>();
    KeyQueues queues = new KeyQueues(slot -> assertThat(blockedSlots.remove(slot)).isTrue());
    List<ReplySlot> slots = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(12) >= slots.size()) {
        ReplySlot slot = createSlot(step, random);
        slots.add(slot);
        queues.addSlot(slot);
        if (slot.blockedKeyCount > 0) {
          blockedSlots.add(slot);
        }
      } else {
        queues.removeSlot(slots.remove(random.nextInt(slots.size())));
      }
      for (int i = 0; i < slots.size(); i++) {
        ReplySlot slot = slots.get(i);
        assertThat(blockedSlots.contains(slot))
            .isEqualTo(slots.subList(0, i).stream().anyMatch(other -> hasConflict(other, slot)));
      }
    }
  }

  private static ReplySlot createSlot(int index, Random random) {
    List<Operation> operations = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      long floor = random.nextInt(4) == 0 ? 0 : Write.NO_FLOOR;
      operations.add(new Write.Add(Key.of("key" + random.nextInt(4)), 1, floor));
    }
    return new ReplySlot(
        new Job.Execute(null, Key.of("id" + index), 0, 0, operations), 0, false, 0);
  }

  private static boolean hasConflict(ReplySlot first, ReplySlot second) {
    Map<Key, Boolean> uses = KeyQueues.listKeyUses(second.job);
    return KeyQueues.listKeyUses(first.job).entrySet().stream()
        .anyMatch(
            use -> uses.containsKey(use.getKey()) && !(use.getValue() && uses.get(use.getKey())));
  }
}
