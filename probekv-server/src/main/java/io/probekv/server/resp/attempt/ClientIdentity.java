package io.probekv.server.resp.attempt;

import io.probekv.core.txn.lifecycle.ClientQuota;
import io.probekv.server.security.Role;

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
