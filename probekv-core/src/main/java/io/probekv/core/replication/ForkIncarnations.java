package io.probekv.core.replication;

import io.probekv.protocol.peer.Incarnation;
import java.util.List;

/**
 * The parent's records at the proposal of a fork, which the child inherits. Its later numbers are
 * not comparable with the child's. See journal/bugs/late-fork.md.
 */
public record ForkIncarnations(List<Incarnation> incarnations) {}
