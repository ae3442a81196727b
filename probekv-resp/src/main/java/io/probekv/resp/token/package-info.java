/**
 * Interactive transactions: issues their tokens, routes each step to the owning loop, and stores
 * their outcomes.
 */
package io.probekv.resp.token;
