/**
 * {@code accept-loss}: the planner chooses from the servers' inventories how the stopped groups
 * resume, and each server's executor enters the new cluster epoch and resumes them.
 */
package io.probekv.core.loss;
