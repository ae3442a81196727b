/** A shard's log commands, and the replicated state that applying them establishes. */
package io.probekv.core.shard.state;
