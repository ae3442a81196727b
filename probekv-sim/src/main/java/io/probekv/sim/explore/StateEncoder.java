package io.probekv.sim.explore;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.WaitEdge;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes every field that is reachable from a component, by reflection, so that a field added to a
 * production class cannot be missed. Components with equal encodings behave identically.
 */
final class StateEncoder {
  private static final ClassValue<List<Field>> INSTANCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              new ArrayList<>(type.getSuperclass() == null ? List.of() : get(type.getSuperclass()));
          for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
              field.setAccessible(true);
              fields.add(field);
            }
          }
          return fields;
        }
      };

  private final StringBuilder text = new StringBuilder();
  private final IdentityHashMap<Object, Integer> objectNumbers = new IdentityHashMap<>();

  private StateEncoder() {}

  static String encodeState(Component component) {
    StateEncoder encoder = new StateEncoder();
    encoder.appendValue(component);
    return encoder.text.toString();
  }

  private void appendValue(@Nullable Object value) {
    if (value instanceof Meter || value instanceof MeterRegistry || value instanceof Scenario) {
      return;
    }
    if (value == null
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof Enum<?>
        || value instanceof String
        || value instanceof BitSet
        || value instanceof Key
        || value instanceof TxnId) {
      text.append(value).append(',');
    } else if (!(value instanceof WaitEdge)
        && objectNumbers.putIfAbsent(value, objectNumbers.size()) != null) {
      text.append('#').append(objectNumbers.get(value)).append(',');
    } else {
      text.append('(');
      appendContents(value);
      text.append(')');
    }
  }

  private void appendContents(Object value) {
    if (value instanceof Map<?, ?> map) {
      map.forEach(
          (key, element) -> {
            appendValue(key);
            appendValue(element);
          });
    } else if (value instanceof Collection<?> collection) {
      collection.forEach(this::appendValue);
    } else if (value.getClass().isArray()) {
      for (int i = 0; i < Array.getLength(value); i++) {
        appendValue(Array.get(value, i));
      }
    } else {
      for (Field field : INSTANCE_FIELDS.get(value.getClass())) {
        try {
          appendValue(field.get(value));
        } catch (IllegalAccessException error) {
          throw new LinkageError("cannot read " + field, error);
        }
      }
    }
  }
}
