package io.probekv.core.auth;

/** A user's entry in {@code users.txt} at the time at which a connection authenticated. */
public record Grant(String user, Role role, String passwordDigest) {}
