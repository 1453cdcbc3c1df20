package dev.abreast.server;

import static dev.abreast.graph.memory.Linux.HUGE_PAGE_BYTES;

import dev.abreast.graph.memory.Linux;
import dev.abreast.replication.ProcessMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets memory from the system before ZGC asks for it, and in huge pages. ZGC grows the heap only
 * when a thread finds it full, and all threads then wait their turn for fresh pages, some
 * milliseconds each. Those are small ones, on which most reads of a cold view miss the TLB.
 *
 * <p>But its heap is a file in memory that it uses from the start. Reading a hole in such a file
 * fills it, and Linux 6.1 and later make a huge page of a piece on request. Neither changes what
 * the file holds, and the heap works as well if the system declines.
 */
final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);

  /** Memory up to this far past the heap's end is prepared in haste. */
  private static final long NEAR_BYTES = 256L << 20;

  private static final long STEP_BYTES = 4L << 20;
  private static final long IDLE_STEP_BYTES = 16L << 20;
  private static final long HASTY_STEP_BYTES = 64L << 20;

  private int descriptor;
  private long fileBytes;
  private long preparedBytes;
  private long largestHeapBytes;

  HeapPages() {
    try {
      Optional<Path> heap = file();
      if (heap.isPresent()) {
        descriptor = Integer.parseInt(heap.get().getFileName().toString());
        fileBytes = Files.size(heap.get());
      }
    } catch (IOException e) {
      LOG.warn("Cannot prepare memory for the heap: {}", e.toString());
    }
  }

  /**
   * Takes one step toward having prepared the heap as it is, and its growth to this size. Steps are
   * short while the heap has room, since taking much memory at once stalls a virtual machine.
   *
   * @param isIdle whether few consoles would notice the work
   */
  void prepareToward(long bytes, boolean isIdle) {
    long heapBytes = Runtime.getRuntime().totalMemory();
    long usualStep = isIdle ? IDLE_STEP_BYTES : STEP_BYTES;
    long step = preparedBytes - heapBytes < NEAR_BYTES ? HASTY_STEP_BYTES : usualStep;
    long end = Math.min(Math.max(bytes, heapBytes), Math.min(preparedBytes + step, fileBytes));
    for (; preparedBytes + HUGE_PAGE_BYTES <= end; preparedBytes += HUGE_PAGE_BYTES) {
      Linux.fillAsHugePage(descriptor, preparedBytes);
    }
    // What the heap has shrunk by has gone back to the system.
    largestHeapBytes = Math.max(largestHeapBytes, heapBytes);
    ProcessMemory.noteHeapFile(preparedBytes - (largestHeapBytes - heapBytes));
  }

  long preparedBytes() {
    return preparedBytes;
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
}
