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
   * Must be set on each addition to version 2 that commit 575246bb lacks. That build also writes
   * version 2, and treats such an addition as one of a later version.
   */
  boolean revised() default false;

  /**
   * For a component: whether an older reader may skip it. Otherwise that reader throws {@link
   * UnsupportedVersionException} unless the component is at its default.
   */
  boolean ignorable() default false;
}
