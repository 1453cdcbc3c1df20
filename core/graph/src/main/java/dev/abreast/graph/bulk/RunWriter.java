package dev.abreast.graph.bulk;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import java.util.Arrays;
import java.util.function.Consumer;

/** Gathers one task's records for a {@link Sorter}, and spills them in sorted {@link Run}s. */
final class RunWriter {
  /** A merge holds one block of each run. */
  private static final int BLOCK_BYTES = Scale.of(16 << 10, 24);

  private static final int WRITE_BYTES = 16 * BLOCK_BYTES;

  /** What a record takes here besides its payload, with the room to sort it. */
  private static final int RECORD_BYTES = 36;

  private final Spill spill;
  private final int runBytes;
  private final int rank;
  private final Consumer<Run> out;
  private final RadixSort sort = new RadixSort();
  private final Bytes payloads = new Bytes();
  private final Bytes blocks = new Bytes();
  private long[] keys = new long[16];
  private long[] subkeys = new long[16];

  /** Where each payload starts, and then where the last ends. */
  private int[] starts = new int[16];

  private int count;

  RunWriter(Spill spill, int runBytes, int rank, Consumer<Run> out) {
    this.spill = spill;
    this.runBytes = runBytes;
    this.rank = rank;
    this.out = out;
  }

  /** Starts a record, to which the caller appends the payload. */
  Bytes add(long key, long subkey) {
    if ((long) count * RECORD_BYTES + payloads.length >= runBytes) {
      flush();
    }
    if (count + 1 == keys.length) {
      int room = Math.min(2 * keys.length, runBytes / RECORD_BYTES + 3);
      keys = Arrays.copyOf(keys, room);
      subkeys = Arrays.copyOf(subkeys, room);
      starts = Arrays.copyOf(starts, room);
    }
    keys[count] = key;
    subkeys[count] = subkey;
    starts[count++] = payloads.length;
    return payloads;
  }

  void flush() {
    if (count == 0) {
      return;
    }
    starts[count] = payloads.length;
    int[] order = sort.sort(keys, subkeys, count);
    var run = new Run(rank);
    for (int next = 0; next < count; ) {
      next = writeBlock(order, next, run);
      if (blocks.length >= WRITE_BYTES || next == count) {
        long address = spill.write(blocks);
        for (int block = run.addresses().size(); block < run.lengths().size(); block++) {
          run.addresses().add(address);
          address += run.lengths().getInt(block);
        }
        blocks.clear();
      }
    }
    out.accept(run);
    count = 0;
    payloads.clear();
  }

  /** Returns where the next block starts. */
  private int writeBlock(int[] order, int first, Run run) {
    int start = blocks.length;
    long key = keys[first];
    int next = first;
    for (; next < count && blocks.length - start < BLOCK_BYTES; next++) {
      int record = order[next];
      long subkey = subkeys[record];
      blocks.writeVarint(keys[next] - key);
      blocks.writeVarint(subkey >>> Integer.SIZE).writeVarint(subkey & 0xFFFF_FFFFL);
      blocks.writeVarint(starts[record + 1] - starts[record]);
      blocks.write(payloads.data, starts[record], starts[record + 1]);
      key = keys[next];
    }
    run.firstKeys().add(keys[first]);
    run.lastKeys().add(key);
    run.lengths().add(blocks.length - start);
    return next;
  }
}
