/** A coordinator's side of striped counters. */
package io.probekv.core.txn.stripe;
