package dev.abreast.replication.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Head;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import java.util.HexFormat;

/**
 * A revision of one history, as an operator copies it from one recovery to another.
 *
 * @param cluster a hash of the cluster's id, or 0 if the folder has lost that
 * @param epoch the folder's {@linkplain DataFolder#epoch epoch}, or 0 if that is not known
 */
public record Milestone(long revision, long digest, int cluster, long epoch) {
  static Milestone of(Head head, DataFolder folder) {
    String clusterId = folder.clusterId();
    return new Milestone(
        head.revision(),
        head.digest(),
        clusterId == null ? 0 : Disk.checksum(UTF_8.encode(clusterId)),
        folder.epoch());
  }

  /** Reads what {@link #toString} wrote. Releases up to 0.6.0 wrote no epoch. */
  public static Milestone parse(String text) {
    if (!text.matches("\\d{1,18}-\\p{XDigit}{16}-\\p{XDigit}{8}(-\\d{1,18})?")) {
      throw new IllegalArgumentException(
          "a confirmed commit is written as 'abreast recover' prints it, such as 30-9c41d07be2a6f358-5e1f02ab-2");
    }
    String[] parts = text.split("-", -1);
    return new Milestone(
        Long.parseLong(parts[0]),
        HexFormat.fromHexDigitsToLong(parts[1]),
        HexFormat.fromHexDigits(parts[2]),
        parts.length > 3 ? Long.parseLong(parts[3]) : 0);
  }

  boolean mayShareClusterWith(Milestone other) {
    return cluster == other.cluster || cluster == 0 || other.cluster == 0;
  }

  /**
   * Whether this is from a time of one voter, and the other from after the cluster had grown. That
   * voter may have been put back to an old disk, and have given out the same revisions again.
   */
  boolean isOutgrownBy(Milestone other) {
    return mayShareClusterWith(other) && epoch % 2 == 1 && epoch < other.epoch;
  }

  @Override
  public String toString() {
    return "%d-%016x-%08x-%d".formatted(revision, digest, cluster, epoch);
  }
}
