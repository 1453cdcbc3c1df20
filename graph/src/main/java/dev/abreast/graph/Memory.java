package dev.abreast.graph;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * A graph's off-heap memory, handed out in pages. Only the writer allocates and writes.
 *
 * <p>An address stays readable for the life of this object, even after its page is freed. So a
 * reader may race with the writer, and check afterwards whether what it read can be trusted.
 */
final class Memory {
  static final int PAGE_BITS = 16;
  static final int PAGE_BYTES = 1 << PAGE_BITS;
  static final int ADDRESS_BITS = 39;

  private static final int CHUNK_BITS = 26;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;
  private static final int PAGES_IN_CHUNK = CHUNK_BYTES / PAGE_BYTES;

  /** A graph that fits in this many bytes uses small pages of the kernel's, and so stays small. */
  private static final int SMALL_GRAPH_BYTES = 16 << 20;

  private static final VarHandle LONGS = JAVA_LONG.varHandle();

  private final MemorySegment[] chunks = new MemorySegment[1 << (ADDRESS_BITS - CHUNK_BITS)];
  private final BitSet freePages = new BitSet();
  private int chunkCount;
  private int lowestFreePage;
  private int firstUntouchedPage;
  private int pagesInUse;

  Memory() {
    allocatePages(1); // so that address 0 means "none", and can be read
  }

  /** The address of {@code count} adjacent pages, which may hold anything. */
  long allocatePages(int count) {
    int first = findRun(count);
    freePages.clear(first, first + count);
    firstUntouchedPage = Math.max(firstUntouchedPage, first + count);
    pagesInUse += count;
    return (long) first << PAGE_BITS;
  }

  long allocateZeroedPage() {
    long untouched = (long) firstUntouchedPage << PAGE_BITS;
    long address = allocatePages(1);
    if (address < untouched) {
      chunk(address).asSlice(offset(address), PAGE_BYTES).fill((byte) 0);
    }
    return address;
  }

  void freePages(long address, int count) {
    int first = (int) (address >>> PAGE_BITS);
    freePages.set(first, first + count);
    lowestFreePage = Math.min(lowestFreePage, first);
    pagesInUse -= count;
  }

  private int findRun(int count) {
    int first = freePages.nextSetBit(lowestFreePage);
    lowestFreePage = first < 0 ? chunkCount * PAGES_IN_CHUNK : first;
    while (first >= 0 && count > 1) {
      int chunkEnd = (first / PAGES_IN_CHUNK + 1) * PAGES_IN_CHUNK;
      int end = Math.min(freePages.nextClearBit(first), chunkEnd);
      if (end - first >= count) {
        break;
      }
      first = freePages.nextSetBit(end);
    }
    return first >= 0 ? first : addChunk();
  }

  private int addChunk() {
    if (chunkCount == chunks.length) {
      throw new OutOfMemoryError("a graph holds at most " + (1L << ADDRESS_BITS) + " bytes");
    }
    MemorySegment chunk = Linux.map(CHUNK_BYTES);
    Linux.preferHugePages(chunk.asSlice(chunkCount == 0 ? SMALL_GRAPH_BYTES : 0));
    int first = chunkCount * PAGES_IN_CHUNK;
    chunks[chunkCount++] = chunk;
    freePages.set(first, first + PAGES_IN_CHUNK);
    return first;
  }

  long bytesInUse() {
    return (long) pagesInUse << PAGE_BITS;
  }

  /** Gives all memory back. Every address then reads as zero. */
  void discard() {
    for (int i = 0; i < chunkCount; i++) {
      Linux.discard(chunks[i]);
    }
  }

  long getLong(long address) {
    return chunk(address).get(JAVA_LONG_UNALIGNED, offset(address));
  }

  void setLong(long address, long value) {
    chunk(address).set(JAVA_LONG_UNALIGNED, offset(address), value);
  }

  long getAcquire(long address) {
    return (long) LONGS.getAcquire(chunk(address), offset(address));
  }

  void setRelease(long address, long value) {
    LONGS.setRelease(chunk(address), offset(address), value);
  }

  /** Appends {@code count} bytes to {@code out}. */
  void read(long address, int count, Bytes out) {
    int start = out.extend(count);
    MemorySegment.copy(chunk(address), JAVA_BYTE, offset(address), out.data, start, count);
  }

  void write(long address, byte[] source, int from, int count) {
    MemorySegment.copy(source, from, chunk(address), JAVA_BYTE, offset(address), count);
  }

  private MemorySegment chunk(long address) {
    return chunks[(int) (address >>> CHUNK_BITS)];
  }

  private static long offset(long address) {
    return address & (CHUNK_BYTES - 1);
  }
}
