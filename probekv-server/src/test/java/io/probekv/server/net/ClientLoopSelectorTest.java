package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.server.net.ClientLoopSelector.Selection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientLoopSelectorTest {
  private static final int LOOP_COUNT = 6;

  private final ClientLoopSelector selector = new ClientLoopSelector(LOOP_COUNT);

  @Test
  void largeClusterSpreadsFirstConnectionsOverTheLoops() {
    List<Selection> selections = selectFirstConnections(LOOP_COUNT, true);
    assertThat(selections).allMatch(Selection::isShared);
    assertThat(selections).extracting(Selection::loopIndex).containsExactly(5, 4, 3, 2, 1, 0);

    selections.get(2).onClosed().run();
    assertThat(selector.selectLoop(0, true).loopIndex()).isEqualTo(3);
  }

  @Test
  void connectionToAParticularLoopGetsThatLoop() {
    assertThat(selector.selectLoop(2, true))
        .extracting(Selection::loopIndex, Selection::isShared)
        .containsExactly(2, false);
  }

  @Test
  void twoThousandClientsOfThreeThreadsFitTheMainPortOfASmallCluster() {
    List<Selection> selections = selectFirstConnections(2000 * 3, false);

    assertThat(selections.get(0).isShared()).isFalse();
    assertThat(selections.stream().mapToInt(first -> first.isShared() ? 1 : LOOP_COUNT).sum())
        .isLessThan(15_000);
    selections.get(0).onClosed().run();
    assertThat(selector.selectLoop(0, false).isShared()).isFalse();
  }

  private List<Selection> selectFirstConnections(int count, boolean isClusterLarge) {
    return IntStream.range(0, count).mapToObj(i -> selector.selectLoop(0, isClusterLarge)).toList();
  }
}
