package dev.abreast.replication.feed;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A stream of bytes outside the heap, added to at the end and forgotten from the start. */
final class PagedBytes {
  private static final int PAGE_BYTES = 32 << 10;

  private final List<ByteBuffer> pages = new ArrayList<>();
  private final ArrayDeque<ByteBuffer> sparePages = new ArrayDeque<>();
  private long firstPage;
  private long end;

  /** The position after the last byte. Positions count from the first byte ever added. */
  long end() {
    return end;
  }

  void append(byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int offset = (int) (end % PAGE_BYTES);
      if (offset == 0) {
        pages.add(sparePages.isEmpty() ? ByteBuffer.allocateDirect(PAGE_BYTES) : sparePages.pop());
      }
      int count = Math.min(bytes.length - done, PAGE_BYTES - offset);
      pages.getLast().put(offset, bytes, done, count);
      done += count;
      end += count;
    }
  }

  byte[] read(long from, long to) {
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    for (long at = from; at < to; ) {
      int offset = (int) (at % PAGE_BYTES);
      int count = (int) Math.min(to - at, PAGE_BYTES - offset);
      pages.get((int) (at / PAGE_BYTES - firstPage)).get(offset, bytes, (int) (at - from), count);
      at += count;
    }
    return bytes;
  }

  void forgetBefore(long position) {
    for (; firstPage < position / PAGE_BYTES; firstPage++) {
      sparePages.push(pages.removeFirst());
    }
  }
}
