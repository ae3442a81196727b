package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Wallets and customers share a shard, and both are locked in a transaction's third step. */
class CongestedKeysTest {
  private final CongestedKeys keys = new CongestedKeys();
  private final List<Key> wallets = createKeys("wallet:", 30);
  private final List<Key> customers = createKeys("customer:", 500);

  @Test
  void conflictsOnWalletsMarkNoCustomer() {
    createKeys("warm-up:", 100).forEach(key -> keys.recordThirdLock(key, false, false, 0));

    for (int i = 0; i < customers.size(); i++) {
      keys.recordThirdLock(wallets.get(i % wallets.size()), true, true, 0);
      keys.recordThirdLock(customers.get(i), false, false, 0);
    }

    assertThat(wallets).allMatch(keys::containsKey);
    assertThat(customers).noneMatch(keys::containsKey);
  }

  @Test
  void chanceConflictsOnCustomersAddPermitsOnlyByTheirShareOfStarts() {
    wallets.forEach(key -> keys.recordThirdLock(key, true, true, 0));
    customers.forEach(key -> keys.recordThirdLock(key, true, false, 0));

    keys.recordFirstLocks(customers);
    assertThat(keys.getCountedKeyCount()).isEqualTo(customers.size());

    for (Key customer : customers) {
      keys.recordBacklog(customer, 0);
      keys.recordFirstLocks(wallets);
    }

    assertThat(keys.getCountedKeyCount()).isBetween(wallets.size(), 2 * wallets.size());
  }

  @Test
  void backlogKeepsOnlyTheKeysOfThirdLocksMarked() {
    wallets.forEach(key -> keys.recordThirdLock(key, true, true, 0));
    createKeys("warm-up:", 500).forEach(key -> keys.recordThirdLock(key, false, true, 0));
    List<Key> stalledMerchants = createKeys("merchant:", 100);

    for (long nowMs = 0; nowMs < CongestedKeys.TTL_MS; nowMs += 1000) {
      for (Key key : stalledMerchants) {
        keys.recordBacklog(key, nowMs);
      }
      for (Key key : wallets) {
        keys.recordThirdLock(key, false, true, nowMs);
      }
    }
    keys.removeExpiredKeys(CongestedKeys.TTL_MS);

    assertThat(wallets).allMatch(keys::containsKey);
    assertThat(stalledMerchants).noneMatch(keys::containsKey);
  }

  private static List<Key> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> Key.of(prefix + index)).toList();
  }
}
