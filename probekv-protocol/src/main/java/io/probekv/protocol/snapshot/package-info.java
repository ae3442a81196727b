/** Named snapshots: consistent states of the whole cluster that clients read for days. */
package io.probekv.protocol.snapshot;
