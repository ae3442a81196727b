package io.probekv.core.shard.stripe;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.stripe.StripeIndex;
import java.util.List;

/**
 * Confirms new stripes once every member of their base shard has logged them. Whichever replica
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
  }

  void tick() {
    if (isLoggingConfirmation) {
      return;
    }
    if (requiredIndex == 0) {
      if (index.selectCandidates()) {
        // This entry follows the candidates' outcomes, even those of an earlier leader.
        context.log.appendLazily(new ShardCommand.ConfirmStripes(List.of()));
        context.log.flushCommands();
        requiredIndex = context.log.getLastProposedIndex();
      }
    } else if (context.replica.getIndexOnAllMembers() >= requiredIndex) {
      requiredIndex = 0;
      isLoggingConfirmation = true;
      context.log.appendCommand(
          new ShardCommand.ConfirmStripes(index.listCandidates()),
          () -> isLoggingConfirmation = false);
    }
  }
}
