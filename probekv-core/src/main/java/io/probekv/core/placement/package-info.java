/**
 * Assigns shards to servers. This package has the settings and the cluster version, which its
 * subpackages share. Those depend on each other in this order, lowest first: {@code report}, {@code
 * map}, {@code planner}, {@code group}, {@code agent}.
 */
package io.probekv.core.placement;
