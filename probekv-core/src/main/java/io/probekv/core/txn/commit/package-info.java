/** The operations that commit, and the sequence of their attempts. */
package io.probekv.core.txn.commit;
