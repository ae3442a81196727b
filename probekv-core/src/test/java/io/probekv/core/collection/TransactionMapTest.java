package io.probekv.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TransactionMapTest {
  private static final class State extends TransactionMap.Node {
    State(TxnId txnId) {
      super(txnId);
    }
  }

  @Test
  void cursorPassesEachTransactionOnceWhateverIsRemoved() {
    TransactionMap<State> map = new TransactionMap<>();
    TransactionMap<State>.Cursor cursor = map.createCursor();
    List<State> states =
        IntStream.range(0, 5).mapToObj(i -> new State(new TxnId(1, 0, 1, i))).toList();
    states.subList(0, 4).forEach(map::addTransaction);

    assertThat(cursor.pollIf(state -> false)).isNull();
    assertThat(cursor.pollIf(state -> true)).isSameAs(states.get(0));
    assertThat(cursor.pollIf(state -> true)).isSameAs(states.get(1));
    states.subList(1, 3).forEach(map::removeTransaction);
    assertThat(cursor.pollIf(state -> true)).isSameAs(states.get(3));
    assertThat(cursor.pollIf(state -> true)).isNull();
    map.removeTransaction(states.get(0));
    map.removeTransaction(states.get(3));
    map.addTransaction(states.get(4));
    assertThat(cursor.pollIf(state -> true)).isSameAs(states.get(4));
  }

  @Test
  void agreesWithALinkedHashMapThroughGrowthAndTrimming() {
    SplittableRandom random = new SplittableRandom(1);
    TransactionMap<State> map = new TransactionMap<>();
    Map<TxnId, State> model = new LinkedHashMap<>();
    for (int step = 0; step < 200_000; step++) {
      // Ids that differ only in their servers have equal hashes.
      TxnId txnId = new TxnId(random.nextInt(3), 0, random.nextInt(2), random.nextInt(1000));
      State state = model.get(txnId);
      assertThat(map.findTransaction(txnId)).isSameAs(state);
      boolean isGrowing = step / 50_000 % 2 == 0;
      if (state == null && isGrowing) {
        model.put(txnId, new State(txnId));
        map.addTransaction(model.get(txnId));
      } else if (state != null && (!isGrowing || random.nextBoolean())) {
        model.remove(txnId);
        map.removeTransaction(state);
      }
      if (step % 1000 == 0) {
        map.trimMemory();
        assertThat(map).containsExactlyElementsOf(model.values());
      }
    }
  }
}
