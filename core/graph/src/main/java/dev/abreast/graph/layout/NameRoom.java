package dev.abreast.graph.layout;

import dev.abreast.graph.Stamp;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.model.ErrorCode;

/**
 * Keeps the names of a graph's dictionaries, which are objects on the heap, to a share of the
 * smallest voter's. Its sums follow from the dictionaries alone, and leave out permanent names.
 */
public final class NameRoom {
  /** A checkpoint copies all names, and unused ones may take as much again. */
  private static final int SHARE_OF_HEAP = 8;

  /**
   * A name of up to this many bytes may always replace an unused one. Unused names can exceed their
   * room, after an upgrade or on a smaller heap, and nothing else frees them. Their number then
   * stays as it is, and none grows by more than two thirds.
   */
  private static final int ORDINARY_BYTES = 64;

  private long heapBytes = Stamp.NO_LIMIT;

  /** Of the names that something had after the last step. */
  private long usedBytes;

  /** Of all names, as the step in progress has left them. */
  private long heldBytes;

  private long addedInStep;

  public void setHeap(long smallest) {
    heapBytes = smallest;
  }

  /**
   * Makes room for a new name, in place of an unused one that took {@code freedBytes}.
   *
   * @throws Refusal if there is none
   */
  void admit(int utf8Bytes, int freedBytes) {
    int bytes = LogicalSize.ofName(utf8Bytes);
    long room = heapBytes / SHARE_OF_HEAP;
    addedInStep += bytes;
    boolean grows = bytes > freedBytes && (freedBytes == 0 || utf8Bytes > ORDINARY_BYTES);
    if (usedBytes + addedInStep > room || (grows && heldBytes > 2 * room)) {
      throw new Refusal(
          ErrorCode.GRAPH_FULL,
          ("labels, edge types and property names may take %d MiB, an eighth of the smallest"
                  + " voter's heap: use known names, delete data that has many, or give every"
                  + " voter a larger heap")
              .formatted(room >> 20));
    }
  }

  void addHeld(long bytes) {
    heldBytes += bytes;
  }

  void addUsed(long bytes) {
    usedBytes += bytes;
  }

  public void endStep() {
    addedInStep = 0;
  }
}
