package io.probekv.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component, a {@link Tag} variant or an enum constant that was added to a released
 * type. docs/compatibility.md has the rules.
 *
 * <p>An absent component reads as its default: 0, false, null, empty, or an enum's first constant.
 * A value whose added components are all at their defaults, and that uses no added variant or
 * constant, has the same bytes as before the addition.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  /** The cluster version of the release that adds it. */
  int value();

  /**
   * The section of the envelope, or 0 for that of the cluster version. Only cluster version 2 has
   * two sections, so new additions omit it.
   */
  int section() default 0;

  /**
   * For a component: whether an older reader may skip it. Otherwise that reader throws {@link
   * UnsupportedVersionException} unless the component is at its default.
   */
  boolean ignorable() default false;
}
