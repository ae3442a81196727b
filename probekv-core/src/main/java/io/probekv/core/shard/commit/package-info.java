/** A participant's side of the commit protocol: prepares, fences, votes and outcomes. */
package io.probekv.core.shard.commit;
