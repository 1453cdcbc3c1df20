package dev.abreast.graph.bulk;

import dev.abreast.graph.memory.Bytes;
import java.util.Arrays;
import java.util.List;

/** A cursor over one range of a {@link Sorter}'s records, in order. It starts on the first. */
final class Merge {
  /** The key and the subkey after the last record. */
  static final long END = Long.MAX_VALUE;

  private final Spill spill;
  private final long to;

  /** A binary heap. One that is used up stays in it, at {@link #END}. */
  private final RunReader[] heap;

  Merge(Spill spill, List<Run> runs, long from, long to) {
    this.spill = spill;
    this.to = to;
    RunReader[] open = new RunReader[runs.size()];
    int count = 0;
    for (Run run : runs) {
      open[count] = new RunReader(run, count, from);
      count += open[count].key == END ? 0 : 1;
    }
    heap =
        count == 0
            ? new RunReader[] {new RunReader(new Run(0), 0, from)}
            : Arrays.copyOf(open, count);
    for (int place = count / 2 - 1; place >= 0; place--) {
      siftDown(place);
    }
  }

  long key() {
    return heap[0].key;
  }

  long subkey() {
    return heap[0].subkey;
  }

  /** Bytes that are about to read the payload, and end with it. They last until {@link #next}. */
  Bytes payload() {
    return heap[0].bytes;
  }

  void next() {
    heap[0].next();
    siftDown(0);
  }

  private void siftDown(int from) {
    RunReader moved = heap[from];
    int place = from;
    for (int child = 2 * place + 1; child < heap.length; child = 2 * place + 1) {
      if (child + 1 < heap.length && heap[child + 1].isBefore(heap[child])) {
        child++;
      }
      if (!heap[child].isBefore(moved)) {
        break;
      }
      heap[place] = heap[child];
      place = child;
    }
    if (place != from) {
      heap[place] = moved;
    }
  }

  private final class RunReader {
    final Bytes bytes = new Bytes(0);
    long key;
    long subkey;
    private final Run run;
    private final int rank;
    private int nextBlock;
    private int blockLength;

    RunReader(Run run, int rank, long from) {
      this.run = run;
      this.rank = rank;
      nextBlock = run.blockOf(from);
      do {
        next();
      } while (key < from);
    }

    boolean isBefore(RunReader other) {
      if (key != other.key) {
        return key < other.key;
      }
      return subkey != other.subkey ? subkey < other.subkey : rank < other.rank;
    }

    void next() {
      bytes.at = bytes.length;
      if (bytes.at == blockLength && !readBlock()) {
        end();
        return;
      }
      key += bytes.readVarlong();
      subkey = bytes.readVarlong() << Integer.SIZE | bytes.readVarlong();
      int length = bytes.readVarint();
      bytes.length = bytes.at + length;
      if (key >= to) {
        end();
      }
    }

    private boolean readBlock() {
      if (nextBlock == run.lengths().size() || run.firstKeys().getLong(nextBlock) >= to) {
        return false;
      }
      key = run.firstKeys().getLong(nextBlock);
      blockLength = run.lengths().getInt(nextBlock);
      spill.read(run.addresses().getLong(nextBlock++), blockLength, bytes.clear());
      return true;
    }

    private void end() {
      key = END;
      subkey = END;
      bytes.release();
    }
  }
}
