/** Which values have expired at a timestamp, and their deletion from the store. */
package io.probekv.core.expiry;
