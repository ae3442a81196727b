/** The stored records and entry types of replication, in every released format. */
package io.probekv.core.replication.format;
