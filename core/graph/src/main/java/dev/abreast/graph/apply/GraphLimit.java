package dev.abreast.graph.apply;

import dev.abreast.graph.Stamp;
import dev.abreast.graph.index.Indexes;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;

/** The size past which the graph may not grow, as the log last gave it. */
public final class GraphLimit {
  /** Writer names may take this share of the limit: a quarter. */
  private static final int NAMES_SHARE = 4;

  /** A voter has a quarter more memory than the limit, and indexes may take half of that. */
  private static final int SHARE_PAST_LIMIT = 8;

  private final Store store;
  private final WriterNames names;
  private volatile long bytes;
  private volatile long heapBytes;
  private long stagedBytes;

  GraphLimit(Store store, WriterNames names) {
    this.names = names;
    this.store = store;
    bytes = load(Register.LIMIT);
    heapBytes = load(Register.HEAP);
  }

  private long load(Register register) {
    byte[] saved = store.registers.get(register);
    return saved.length == 0 ? Stamp.NO_LIMIT : new Bytes(0).wrap(saved).readLong();
  }

  /** The smallest voter's heap, as the log last gave it. Any thread may ask. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Any thread may ask. */
  public long bytes() {
    return bytes;
  }

  /**
   * What counts against the limit: the data, the writer names and staged parts. Other threads see
   * it late.
   */
  public long usedBytes() {
    return store.size.keptBytes() + names.bytes() + stagedBytes;
  }

  /** Parts have a cap of their own, so that a staged commit may still delete from a full graph. */
  long stagedBytes() {
    return stagedBytes;
  }

  void addStaged(long change) {
    stagedBytes += change;
  }

  /** Whether the commit being applied makes the graph larger, and leaves it past the limit. */
  boolean isExceededByStep() {
    long growth = store.size.growthInStep();
    return growth > 0 && usedBytes() + growth > bytes;
  }

  /** Whether it makes the graph larger, and leaves no room for the keys that it files. */
  boolean isExceededWithKeys(long keys) {
    long growth = store.size.growthInStep();
    return keys > 0 && growth > 0 && !hasRoom(growth, keys);
  }

  /** Whether every voter can hold so many more bytes of data, and entries of indexes. */
  boolean hasRoom(long moreBytes, long entries) {
    return usedBytes() + moreBytes + entries * Indexes.BYTES_PER_VERTEX - bytes
        <= bytes / SHARE_PAST_LIMIT;
  }

  Failure refuseGrowth(long revision) {
    String message =
        ("this commit would take the graph past its limit of %d MiB: delete data, or give every"
                + " voter more memory or a higher --graph-mib")
            .formatted(bytes >> 20);
    return new Failure(ErrorCode.GRAPH_FULL, message, Failure.NONE, revision, Failure.NONE);
  }

  /** Names have a cap of their own, so that a new client may still delete from a full graph. */
  long freeBytesForNames() {
    return bytes / NAMES_SHARE - names.bytes();
  }

  Failure refuseName() {
    return new Failure(
        ErrorCode.GRAPH_FULL,
        ("the %d writer names used in the last 24 hours take a quarter of the graph's limit, so"
                + " new ones are refused: use a known name, or none, or raise --graph-mib")
            .formatted(names.count()));
  }

  void setHeap(long smallest) {
    if (smallest != heapBytes) {
      heapBytes = smallest;
      store.registers.set(Register.HEAP, new Bytes().writeLong(smallest).toArray());
    }
  }

  void set(long limitBytes) {
    if (limitBytes != bytes) {
      bytes = limitBytes;
      store.registers.set(Register.LIMIT, new Bytes().writeLong(limitBytes).toArray());
    }
  }
}
