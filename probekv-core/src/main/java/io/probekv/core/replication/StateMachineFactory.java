package io.probekv.core.replication;

/** Opens the state machine of a group whose complete state is in the store. */
@FunctionalInterface
public interface StateMachineFactory {
  StateMachine openStateMachine(int groupId, ReplicatedLog log);
}
