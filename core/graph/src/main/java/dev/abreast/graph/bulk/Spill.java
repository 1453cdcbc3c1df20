package dev.abreast.graph.bulk;

import dev.abreast.graph.memory.Bytes;

/**
 * Temporary storage outside the heap, which any thread may use. Its methods may throw {@link
 * java.io.UncheckedIOException}.
 */
public interface Spill extends AutoCloseable {
  /** Stores bytes at consecutive addresses, and returns the first. */
  long write(Bytes bytes);

  /** Appends stored bytes to {@code out}, and returns that. */
  Bytes read(long address, int length, Bytes out);

  /** Discards all that is stored. It may be called again. */
  @Override
  void close();
}
