/** The settings and services that all transactions of one coordinator share. */
package io.probekv.core.txn.context;
