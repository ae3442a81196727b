/** The cluster's time, from which all timestamps come, and its start after a restart. */
package io.probekv.core.clock;
