package io.epochlog.coordinator.state;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * Marks a member that is public only for the other packages of the state machine. A call from
 * elsewhere could change one member's state without a Raft entry, so {@code ModuleOrderTest}
 * refuses it.
 */
@Target({ElementType.METHOD, ElementType.CONSTRUCTOR})
public @interface StateMachineOnly {}
