package io.probekv.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The byte that identifies a record within its sealed hierarchy, on the wire and on disk. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** From 0 to 254, unique within the outermost sealed interface and never reassigned. */
  int value();
}
