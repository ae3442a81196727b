/**
 * Striped counters: decides when a hot counter is striped, routes its adds, and sums its stripes.
 */
package io.probekv.core.stripe;
