package io.probekv.resp.attempt;

import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.core.txn.lifecycle.ClientQuota;

/**
 * Who sent a command.
 *
 * @param name set by {@code CLIENT SETNAME}; the default label of transactions
 */
public record ClientIdentity(AccessGuard guard, String name, ClientQuota quota) {
  public ClientIdentity withName(String label) {
    return label.equals(name) ? this : new ClientIdentity(guard, label, quota);
  }

  public Role role() {
    return guard.getGrant().role();
  }

  public KeyPatterns keys() {
    return guard.getGrant().keys();
  }

  public String address() {
    return guard.getAddress();
  }

  /** Returns the name to which its tokens belong. */
  public String principal() {
    return guard.getPrincipal();
  }

  /**
   * Returns whether its writes may run with the role, the keys and the priority of {@code other}.
   */
  public boolean maySharePermissions(ClientIdentity other) {
    Grant grant = guard.getGrant();
    Grant otherGrant = other.guard.getGrant();
    return (grant.role() == otherGrant.role()
            && !grant.isRestricted()
            && !otherGrant.isRestricted())
        || grant.equals(otherGrant);
  }
}
