/** The values of striped counters, and their arithmetic. */
package io.probekv.protocol.stripe;
