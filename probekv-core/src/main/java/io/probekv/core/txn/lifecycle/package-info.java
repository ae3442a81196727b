/** Begins, admits, times out and ends transactions, whatever their operations do. */
package io.probekv.core.txn.lifecycle;
