package dev.abreast.client;

import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the caller's records from rows. It converts a value only where nothing is lost. */
final class RecordMapper<T> {
  private final Class<T> type;
  private final RecordComponent[] components;
  private final int[] positions;
  private final Constructor<T> constructor;

  RecordMapper(Class<T> type, List<String> columns) {
    this.type = type;
    components = type.getRecordComponents();
    positions = Arrays.stream(components).mapToInt(it -> find(it.getName(), columns)).toArray();
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no canonical constructor", e);
    }
  }

  T map(List<? extends @Nullable Object> row) {
    @Nullable Object[] arguments = new Object[components.length];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = convert(row.get(positions[i]), components[i].getGenericType(), components[i]);
    }
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
      throw new IllegalArgumentException(type.getSimpleName() + " refused the row " + row, cause);
    }
  }

  private int find(String name, List<String> columns) {
    if (columns.contains(name)) {
      return columns.indexOf(name);
    }
    List<String> endings = columns.stream().filter(it -> it.endsWith("." + name)).toList();
    if (endings.size() != 1) {
      throw new IllegalArgumentException(
          "%s.%s needs one column among %s; name it with AS"
              .formatted(type.getSimpleName(), name, columns));
    }
    return columns.indexOf(endings.get(0));
  }

  private @Nullable Object convert(@Nullable Object value, Type wanted, RecordComponent component) {
    if (wanted instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Type inner = arguments[arguments.length - 1];
      Object held = convert(value, generic.getRawType(), component);
      if (held instanceof List<?> list) {
        return list.stream().map(it -> convert(it, inner, component)).toList();
      }
      if (held instanceof Map<?, ?> map) {
        var converted = new LinkedHashMap<Object, @Nullable Object>();
        map.forEach((name, it) -> converted.put(name, convert(it, inner, component)));
        return Collections.unmodifiableMap(converted);
      }
      return held;
    }
    if (!(wanted instanceof Class<?> plain) || (value == null && !plain.isPrimitive())) {
      return value;
    }
    Object converted = value == null ? null : convert(value, boxed(plain));
    if (converted == null) {
      throw new IllegalArgumentException(
          "%s.%s needs a %s, but the row has %s"
              .formatted(type.getSimpleName(), component.getName(), plain.getSimpleName(), value));
    }
    return converted;
  }

  /** Null if the value doesn't fit. */
  private static @Nullable Object convert(Object value, Class<?> wanted) {
    if (wanted.isInstance(value)) {
      return value;
    }
    if (value instanceof Number number) {
      return convertNumber(number, wanted);
    }
    if (value instanceof DateTime time) {
      return convertTime(time, wanted);
    }
    if (value instanceof IsoDuration length && wanted == Duration.class) {
      return length.months() == 0 && length.days() == 0
          ? Duration.ofSeconds(length.seconds(), length.nanos())
          : null;
    }
    if (value instanceof Map<?, ?> map && wanted.isRecord()) {
      List<String> names = map.keySet().stream().map(Object::toString).toList();
      return new RecordMapper<>(wanted, names).map(new ArrayList<>(map.values()));
    }
    return value instanceof String name && wanted.isEnum() ? findConstant(name, wanted) : null;
  }

  /** The constant of exactly this name, or else the only one that differs from it just in case. */
  private static @Nullable Object findConstant(String name, Class<?> type) {
    List<Object> alike = new ArrayList<>();
    for (Object constant : type.getEnumConstants()) {
      String own = ((Enum<?>) constant).name();
      if (own.equals(name)) {
        return constant;
      }
      if (own.equalsIgnoreCase(name)) {
        alike.add(constant);
      }
    }
    return alike.size() == 1 ? alike.get(0) : null;
  }

  private static @Nullable Object convertTime(DateTime time, Class<?> wanted) {
    if (wanted == Instant.class) {
      return time.toInstant();
    }
    if (wanted == OffsetDateTime.class) {
      return time.toOffsetDateTime();
    }
    return wanted == ZonedDateTime.class ? time.toZonedDateTime() : null;
  }

  private static @Nullable Number convertNumber(Number number, Class<?> wanted) {
    double real = number.doubleValue();
    long whole = number.longValue();
    // A double holds every integer up to here.
    if (real != Math.rint(real) || Math.abs(real) >= 0x1p53) {
      return null;
    }
    if (wanted == Double.class) {
      return Double.valueOf(real);
    }
    if (wanted == Long.class) {
      return Long.valueOf(whole);
    }
    return wanted == Integer.class && whole == (int) whole ? Integer.valueOf((int) whole) : null;
  }

  private static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }
}
