/** The role of a replica whose disk may be empty or old, and the other members' answers to it. */
package io.probekv.core.replication.recovery;
