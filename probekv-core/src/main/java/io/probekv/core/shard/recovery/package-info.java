/**
 * Ends the transactions whose coordinator is gone, and forgets the outcomes that no shard needs.
 */
package io.probekv.core.shard.recovery;
