package dev.abreast.server;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets memory from the system before ZGC asks for it. ZGC grows the heap only when a thread finds
 * it full, and all threads then wait their turn for fresh pages, some milliseconds each. But its
 * heap is a file in memory that it uses from the start, and reading a hole in such a file fills it.
 */
final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
  private static final long PIECE_BYTES = 16L << 20;

  private HeapPages() {}

  /** Makes it cheap for the heap to grow to this size. */
  static void prepare(long bytes) {
    try {
      Optional<Path> heap = file();
      if (heap.isPresent()) {
        fill(heap.get(), bytes);
      }
    } catch (IOException e) {
      LOG.warn("Could not prepare memory for the heap: {}", e.toString());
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

  private static void fill(Path heap, long bytes) throws IOException {
    try (var file = FileChannel.open(heap)) {
      long at = Runtime.getRuntime().totalMemory();
      for (; at + PIECE_BYTES <= Math.min(bytes, file.size()); at += PIECE_BYTES) {
        try (var arena = Arena.ofConfined()) {
          file.map(FileChannel.MapMode.READ_ONLY, at, PIECE_BYTES, arena).load();
        }
      }
    }
  }
}
