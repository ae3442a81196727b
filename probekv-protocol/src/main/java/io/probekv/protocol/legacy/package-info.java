/** Reads what earlier releases send. */
package io.probekv.protocol.legacy;
