/**
 * The state machine of group 0, which replicates the map, and its leader, which proposes changes
 * and runs the planners.
 */
package io.probekv.core.placement.group;
