package dev.abreast.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Asks the kernel to put ZGC's heap on huge pages. That heap is shared memory, for which most
 * systems ignore the JVM's own request. A view is cold each time it is woken, so on small pages
 * most of its reads miss the TLB as well as the cache.
 */
@SuppressWarnings("restricted") // Calling the C library is this class's job.
final class HugePages {
  /** Linux 6.1 and later. It is a hint, and never changes what the memory holds. */
  private static final int MADV_COLLAPSE = 25;

  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /** Takes milliseconds for each 2 MiB that is new since the last call, and little for the rest. */
  static void collapseHeap() {
    try {
      for (String line :
          Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
        if (line.contains("/memfd:java_heap")) {
          String[] range = line.split("[- ]", 3);
          collapse(Long.parseLong(range[0], 16), Long.parseLong(range[1], 16));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void collapse(long from, long to) {
    try {
      var _ = (int) MADVISE.invokeExact(from, to - from, MADV_COLLAPSE);
    } catch (Throwable impossible) {
      throw new AssertionError("a C function threw", impossible);
    }
  }
}
