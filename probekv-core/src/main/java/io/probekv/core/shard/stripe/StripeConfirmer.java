package io.probekv.core.shard.stripe;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.stripe.StripeIndex;
import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.List;

/**
 * Confirms new stripes once every member of their home shard has logged them. Whichever replica
 * survives an accepted loss then lists every stripe with a credit. See
 * journal/bugs/confirmed-stripes.md.
 */
final class StripeConfirmer {
  private final LeaderContext context;
  private final StripeIndex index;

  /** The log index that every member needs, or 0 between rounds. */
  private long requiredIndex;

  private boolean isLoggingConfirmation;

  StripeConfirmer(LeaderContext context) {
    this.context = context;
    index = context.state.getData().getStripeIndex();
    // Otherwise each restart of a rolling upgrade would send all credits to their home keys.
    index.confirmLocally(index.listKeys(0, Key.SLOT_COUNT));
  }

  /** Returns how many stripes of {@code key} may take credits. */
  int getUsableCount(Key key) {
    return isEnabled() ? index.getConfirmedCount(key) : index.getLocallyConfirmedCount(key);
  }

  void tick() {
    if (isLoggingConfirmation) {
      return;
    }
    if (requiredIndex == 0) {
      if (index.selectCandidates(this::getUsableCount)) {
        if (isEnabled()) {
          // This entry follows the candidates' outcomes, even those of an earlier leader.
          context.log.appendLazily(new ShardCommand.ConfirmStripes(List.of()));
        }
        context.log.flushCommands();
        requiredIndex = context.log.getLastProposedIndex();
      }
    } else if (context.replica.getIndexOnAllMembers() >= requiredIndex) {
      requiredIndex = 0;
      if (!isEnabled()) {
        index.confirmLocally(index.listCandidates());
        return;
      }
      isLoggingConfirmation = true;
      context.log.appendCommand(
          new ShardCommand.ConfirmStripes(index.listCandidates()),
          () -> isLoggingConfirmation = false);
    }
  }

  private boolean isEnabled() {
    return context.environment.clusterVersion.getAsInt() >= ClusterVersions.SECOND;
  }
}
