/** Builds, validates and merges cluster maps, and routes by them. */
package io.probekv.core.placement.map;
