package io.probekv.resp.attempt;

import io.probekv.core.auth.Role;
import io.probekv.core.txn.lifecycle.ClientQuota;

/**
 * Who sent a command.
 *
 * @param name set by {@code CLIENT SETNAME}; the default label of transactions
 */
public record ClientIdentity(
    String user, Role role, String name, String address, ClientQuota quota) {
  public ClientIdentity withName(String label) {
    return new ClientIdentity(user, role, label, address, quota);
  }
}
