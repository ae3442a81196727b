/**
 * How a replica stores named snapshots. See journal/decisions/named-snapshots.md.
 *
 * <p>Each stored value has a <em>stamp</em>: the timestamp of the newest snapshot that precedes its
 * write. The first write of a key after a snapshot moves the value that it replaces to that
 * snapshot's <em>layer</em>, a partition of the store. A snapshot's value of a key is therefore the
 * first one in its own layer, the later layers and the current keys, if that value's stamp precedes
 * the snapshot.
 */
package io.probekv.core.snapshot;
