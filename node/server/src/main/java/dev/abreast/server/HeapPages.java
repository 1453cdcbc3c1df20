package dev.abreast.server;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets memory from the system before ZGC asks for it. ZGC grows the heap only when a thread finds
 * it full, and all threads then wait their turn for fresh pages, some milliseconds each. But its
 * heap is a file in memory that it uses from the start, and reading a hole in such a file fills it.
 */
final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
  private static final long PIECE_BYTES = 4L << 20;

  /** Memory this near the heap's end is prepared in haste. */
  private static final long NEAR_BYTES = 256L << 20;

  private static final int PIECES_IN_HASTE = 16;

  private @Nullable Path heap;
  private long preparedBytes;

  HeapPages() {
    try {
      heap = file().orElse(null);
    } catch (IOException e) {
      LOG.warn("Cannot prepare memory for the heap: {}", e.toString());
    }
  }

  /**
   * Takes one step toward making it cheap for the heap to grow to this size. Steps are short while
   * the heap has room, since taking much memory at once stalls a virtual machine.
   */
  void prepareToward(long bytes) {
    long heapBytes = Runtime.getRuntime().totalMemory();
    preparedBytes = Math.max(preparedBytes, heapBytes);
    int pieces = preparedBytes - heapBytes < NEAR_BYTES ? PIECES_IN_HASTE : 1;
    long end = Math.min(bytes, preparedBytes + pieces * PIECE_BYTES);
    try {
      if (heap != null && preparedBytes + PIECE_BYTES <= end) {
        fill(heap, end);
      }
    } catch (IOException e) {
      LOG.debug("Could not prepare memory for the heap", e);
    }
  }

  static Optional<Path> file() throws IOException {
    try (var open = Files.list(Path.of("/proc/self/fd"))) {
      return open.filter(HeapPages::isHeap).findFirst();
    }
  }

  private static boolean isHeap(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap");
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }

  private void fill(Path path, long end) throws IOException {
    try (var file = FileChannel.open(path)) {
      for (;
          preparedBytes + PIECE_BYTES <= Math.min(end, file.size());
          preparedBytes += PIECE_BYTES) {
        try (var arena = Arena.ofConfined()) {
          file.map(FileChannel.MapMode.READ_ONLY, preparedBytes, PIECE_BYTES, arena).load();
        }
      }
    }
  }
}
