package dev.abreast.graph.decide;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How many more bytes a voter's log may take. Either may be negative.
 *
 * @param forData of commits that store data, which must leave room for a checkpoint and for deletes
 * @param forDeletes of the other commits
 */
public record DiskRoom(long forData, long forDeletes) {
  /** Of a disk that is not measured. */
  public static final DiskRoom UNKNOWN = new DiskRoom(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2);

  /**
   * The room that a majority has, so that one full disk stops no commits.
   *
   * @param heard those of the voters that are in touch, which are at least one
   */
  public static DiskRoom ofMajority(List<DiskRoom> heard, int voters) {
    int spare = Math.max(0, heard.size() - (voters / 2 + 1));
    return new DiskRoom(
        leastBut(spare, heard, DiskRoom::forData), leastBut(spare, heard, DiskRoom::forDeletes));
  }

  private static long leastBut(int spare, List<DiskRoom> rooms, ToLongFunction<DiskRoom> bytes) {
    return rooms.stream().mapToLong(bytes).sorted().skip(spare).findFirst().orElseThrow();
  }
}
