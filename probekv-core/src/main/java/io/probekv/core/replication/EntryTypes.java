package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.wire.Codec;

/** The values of {@link LogEntry#type()} and the payload of a membership entry. */
final class EntryTypes {
  static final int COMMAND = 0;

  /** A leader's first entry, which commits those of earlier terms. */
  static final int NO_OP = 1;

  static final int MEMBERSHIP = 2;
  static final Codec<Membership> MEMBERSHIP_CODEC = Codec.of(Membership.class);

  private EntryTypes() {}
}
