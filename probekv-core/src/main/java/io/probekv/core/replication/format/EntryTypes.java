package io.probekv.core.replication.format;

import io.probekv.core.legacy.ReplicaFormat1;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/** The values of {@link LogEntry#type()} and the payloads of Raft's own entries. */
public final class EntryTypes {
  public static final int COMMAND = 0;

  /** A leader's first entry, which commits those of earlier terms. */
  public static final int NO_OP = 1;

  private static final int FORMAT_1_MEMBERSHIP = 2;
  public static final int MEMBERSHIP = 3;
  public static final Codec<Membership> MEMBERSHIP_CODEC = Codec.of(Membership.class);

  /** Records a learner's {@link Incarnation} on every replica that appends the entry. */
  public static final int INCARNATION = 4;

  public static final Codec<Incarnation> INCARNATION_CODEC = Codec.of(Incarnation.class);

  private EntryTypes() {}

  /** Returns the membership that {@code entry} sets, or null for any other entry. */
  public static @Nullable Membership findMembership(LogEntry entry) {
    return switch (entry.type()) {
      case MEMBERSHIP -> MEMBERSHIP_CODEC.decode(entry.payload());
      case FORMAT_1_MEMBERSHIP -> ReplicaFormat1.decodeMembership(entry.payload());
      default -> null;
    };
  }
}
