package dev.abreast.view;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Gives one instance for all equal values, while anything holds it. Any thread may call it. */
final class Interner<T> {
  private final Map<T, WeakReference<T>> inUse = new WeakHashMap<>();

  synchronized T intern(T value) {
    WeakReference<T> known = inUse.get(value);
    T same = known == null ? null : known.get();
    if (same == null) {
      inUse.put(value, new WeakReference<>(value));
    }
    return same == null ? value : same;
  }
}
