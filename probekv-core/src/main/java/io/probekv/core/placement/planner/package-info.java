/**
 * Chooses replica moves and leadership transfers from the servers' reports. Nothing here is
 * replicated.
 */
package io.probekv.core.placement.planner;
