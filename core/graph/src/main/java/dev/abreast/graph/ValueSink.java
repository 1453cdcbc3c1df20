package dev.abreast.graph;

import org.jspecify.annotations.Nullable;

/** Numbered slots that take values from a {@link Snapshot}, with no object for a plain one. */
public interface ValueSink {
  void setInteger(int slot, long value);

  void setFloat(int slot, double value);

  /** Takes a string, from bytes that it must not keep. */
  void setUtf8(int slot, byte[] bytes, int from, int to);

  /** Takes any value, or null. */
  void set(int slot, @Nullable Object value);
}
