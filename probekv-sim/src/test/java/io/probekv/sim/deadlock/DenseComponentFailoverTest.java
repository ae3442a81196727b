package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The collector of a dense component stops replying, and then cycles form among the other shards.
 * Its locks stay in the dense component, so its rank never expires.
 */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class DenseComponentFailoverTest {
  private static final int KEY_COUNT = DeadlockFixture.SERVER_COUNT;

  /** More holders than a probe follows. */
  private static final int GROUP_SIZE = 12;

  private final List<LockId> collectors = new ArrayList<>();
  private int stoppedServerId;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nextShardTakesOverAndBreaksTheCyclesWithinOneSecond(int seed) {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(seed);
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              if (envelope.message() instanceof DetectorMessage.DenseComponentPart part) {
                if (!part.shortcuts().isEmpty()) {
                  collectors.add(part.receiver());
                }
                return part.receiver().serverId() != stoppedServerId
                    && part.sender().serverId() != stoppedServerId;
              }
              return true;
            });
    List<Key> keys =
        IntStream.rangeClosed(1, KEY_COUNT)
            .mapToObj(id -> fixture.cluster.findKey(id, "k"))
            .toList();
    List<List<ScriptedTransaction>> waiters =
        keys.stream().map(key -> beginReaders(fixture, key)).toList();
    List<List<ScriptedTransaction>> idleReaders =
        keys.stream().map(key -> beginReaders(fixture, key)).toList();
    for (int i = 0; i + 1 < KEY_COUNT; i++) {
      Key nextKey = keys.get(i + 1);
      waiters.get(i).forEach(waiter -> waiter.lockExclusive(nextKey));
    }
    fixture.simulator.runForMs(2000);

    stoppedServerId = collectors.get(collectors.size() - 1).serverId();
    collectors.clear();
    int index =
        IntStream.range(1, KEY_COUNT)
            .filter(i -> fixture.getInitialLeaderId(keys.get(i - 1)) != stoppedServerId)
            .filter(i -> fixture.getInitialLeaderId(keys.get(i)) != stoppedServerId)
            .findFirst()
            .orElseThrow();
    List<ScriptedTransaction> victims = idleReaders.get(index);
    victims.forEach(victim -> victim.lockExclusive(keys.get(index - 1)));
    long startMs = fixture.simulator.getNowMs();

    assertThat(fixture.awaitErrorCodes(victims)).containsOnly(ErrorCode.DEADLOCK);
    assertThat(fixture.simulator.getNowMs() - startMs).isLessThan(1000);
    assertThat(collectors).anyMatch(collector -> collector.serverId() == stoppedServerId);
  }

  private static List<ScriptedTransaction> beginReaders(DeadlockFixture fixture, Key key) {
    List<ScriptedTransaction> readers =
        IntStream.range(0, GROUP_SIZE).mapToObj(unused -> fixture.beginTransaction()).toList();
    List<CompletableFuture<Reply>> reads =
        readers.stream().map(reader -> reader.lockShared(key)).toList();
    reads.forEach(fixture::awaitGrant);
    return readers;
  }
}
