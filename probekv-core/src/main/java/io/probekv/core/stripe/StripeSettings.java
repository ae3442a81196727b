package io.probekv.core.stripe;

/**
 * When a counter is striped. A read or lock of a striped counter visits every stripe, and blocks or
 * waits for all its adds meanwhile. Each limit is relaxed for a counter that is already striped.
 * See journal/striped-counters.md.
 *
 * @param periodMs how often a home leader reviews its counters
 * @param minAddsPerSecond the least rate for a stripe on every shard
 * @param minAddsPerReadAndShard likewise: an add saves one participant, and a read costs all shards
 * @param maxStripeReadsPerSecond likewise: bounds reads times stripes, and so the blocked time
 * @param addsPerSecondPerStripe the rate from which any other counter gets a few stripes. It must
 *     be far below what saturates a loop whose adds each come in a packet of their own
 * @param minAddsPerRead the least ratio for those few stripes
 * @param maxStripesPerStep bounds the participants of one transaction that creates or merges
 *     stripes
 */
public record StripeSettings(
    int periodMs,
    int minAddsPerSecond,
    int minAddsPerReadAndShard,
    int maxStripeReadsPerSecond,
    int addsPerSecondPerStripe,
    int minAddsPerRead,
    int maxStripesPerStep) {
  public static final StripeSettings DEFAULT = new StripeSettings(1000, 4, 4, 64, 500, 100, 256);
}
