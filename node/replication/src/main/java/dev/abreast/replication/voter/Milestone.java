package dev.abreast.replication.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Head;
import dev.abreast.replication.storage.Disk;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A revision of one history, as an operator copies it from one recovery to another.
 *
 * @param cluster a hash of the cluster's id, or 0 if the folder has lost that
 */
public record Milestone(long revision, long digest, int cluster) {
  static Milestone of(Head head, @Nullable String clusterId) {
    return new Milestone(
        head.revision(),
        head.digest(),
        clusterId == null ? 0 : Disk.checksum(UTF_8.encode(clusterId)));
  }

  /** Reads what {@link #toString} wrote. */
  public static Milestone parse(String text) {
    if (!text.matches("\\d{1,18}-\\p{XDigit}{16}-\\p{XDigit}{8}")) {
      throw new IllegalArgumentException(
          "a confirmed commit is written as 'abreast recover' prints it, such as 30-9c41d07be2a6f358-5e1f02ab");
    }
    String[] parts = text.split("-", -1);
    return new Milestone(
        Long.parseLong(parts[0]),
        HexFormat.fromHexDigitsToLong(parts[1]),
        HexFormat.fromHexDigits(parts[2]));
  }

  boolean mayShareClusterWith(Milestone other) {
    return cluster == other.cluster || cluster == 0 || other.cluster == 0;
  }

  @Override
  public String toString() {
    return "%d-%016x-%08x".formatted(revision, digest, cluster);
  }
}
