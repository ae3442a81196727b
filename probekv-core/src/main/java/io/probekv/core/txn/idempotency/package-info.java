/** The protocol that commits or declines a request at most once under its idempotency key. */
package io.probekv.core.txn.idempotency;
