package io.probekv.core.stripe;

import io.probekv.protocol.Key;

/**
 * When a counter is striped. A read of a striped counter takes more round trips than that of a
 * plain key, so stripes are used only while reads are too rare to set the counter's p99. Each limit
 * on reads is twice as high for a counter that is already striped. See
 * journal/decisions/striped-counters.md.
 *
 * @param periodMs how often a base leader reviews its counters
 * @param maxStripeCount 0 disables striping, and merges the existing stripes
 * @param minAddsPerSecond the least rate for which a counter is reviewed
 * @param addsPerSecondPerStripe the rate of one part from which a counter gets more stripes. It
 *     must be far below what saturates a loop whose adds each come in a packet of their own
 * @param minAddsPerRead the least ratio for any stripes, unless the counter's rate needs them
 * @param maxReadsPerSecond likewise: bounds the share of time for which locks close the counter
 * @param maxStripeReadsPerSecond bounds reads times stripes for a stripe on every shard
 * @param maxStripesPerStep bounds the participants of one transaction that changes stripes
 */
public record StripeSettings(
    int periodMs,
    int maxStripeCount,
    int minAddsPerSecond,
    int addsPerSecondPerStripe,
    int minAddsPerRead,
    int maxReadsPerSecond,
    int maxStripeReadsPerSecond,
    int maxStripesPerStep) {
  public static final StripeSettings DEFAULT =
      new StripeSettings(200, Key.MAX_STRIPE_COUNT, 4, 500, 200, 1, 64, 256);

  /** For comparisons: a hot counter is then limited to one loop's rate. */
  public static final StripeSettings DISABLED = new StripeSettings(200, 0, 4, 500, 200, 1, 64, 256);
}
