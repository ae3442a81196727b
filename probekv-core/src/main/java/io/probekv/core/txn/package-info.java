/**
 * The transaction coordinator, which dispatches client requests and shard messages. Each
 * sub-package depends only on those before it: {@code context}, {@code state}, {@code lifecycle},
 * {@code read}, {@code commit}, {@code idempotency}.
 */
package io.probekv.core.txn;
