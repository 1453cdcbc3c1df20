package dev.abreast.replication.voter;

import dev.abreast.replication.storage.Ancestors;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one folder holds, in a form that can be compared with others on another machine. A digest
 * covers all that came before it, so two histories with one digest in common are equal up to there.
 *
 * @param name where the folder is
 * @param cluster a hash of the cluster's id, or 0 if that is not known
 * @param epoch the cluster's epoch when this history last agreed with it, or 0 if that is not known
 * @param term that of the last log entry, or 0 if the history ends in a replica's files
 * @param confirmed the last revision that is known to have committed
 * @param last the last revision that can be recovered, which may never have committed
 * @param digests by revision, at the end of each block from the checkpoint on. There may be one
 *     past {@code last}, of a commit that a replica applied and could not save
 * @param earlier the digests that the node has kept from before those
 * @param leftOut what the folder holds, or once held, that can't be recovered
 */
public record History(
    String name,
    int cluster,
    long epoch,
    long term,
    long confirmed,
    long last,
    SortedMap<Long, Long> digests,
    Ancestors earlier,
    List<String> leftOut) {
  /** Checks the parts, which may come from a file. */
  public History {
    if (confirmed > last || !digests.containsKey(confirmed) || !digests.containsKey(last)) {
      throw new IllegalArgumentException("the history of " + name + " lacks digests");
    }
    leftOut = List.copyOf(leftOut);
  }

  /** The same history under another name, such as one that says which machine has it. */
  History named(String other) {
    return new History(other, cluster, epoch, term, confirmed, last, digests, earlier, leftOut);
  }

  /** The first revision whose digest is known. */
  long first() {
    return earlier.revisions().isEmpty() ? digests.firstKey() : earlier.revisions().getLong(0);
  }

  private @Nullable Long digestAt(long revision) {
    return revision < digests.firstKey() ? earlier.digestAt(revision) : digests.get(revision);
  }

  /** The highest revision, up to a limit, at which both have the same digest, or else -1. */
  long lastInCommon(History other, long limit) {
    long from = Math.max(first(), other.first());
    long to = Math.min(limit, other.digests.lastKey());
    if (from > to) {
      return -1;
    }
    for (Collection<Long> falling :
        List.of(digests.reversed().keySet(), earlier.revisions().reversed())) {
      for (long revision : falling) {
        if (revision < from) {
          break;
        } else if (revision <= to && Objects.equals(digestAt(revision), other.digestAt(revision))) {
          return revision;
        }
      }
    }
    return -1;
  }

  /** Whether this is known to be without the commit that the other has at a revision. */
  boolean lacks(History other, long revision) {
    return revision > last
        || (revision >= first() && !Objects.equals(digestAt(revision), other.digestAt(revision)));
  }

  /**
   * Whether both are from one cluster of several voters, which an even epoch stands for. It commits
   * only one line, unless a majority is put back to old disks.
   */
  boolean sharesMajorityWith(History other) {
    return cluster != 0
        && cluster == other.cluster
        && epoch != 0
        && epoch % 2 == 0
        && epoch == other.epoch;
  }

  @Override
  public String toString() {
    return "%s: up to revision %d%s, %s%s"
        .formatted(
            name,
            last,
            confirmed == last ? "" : " (confirmed up to %d)".formatted(confirmed),
            term == 0 ? "in a replica's files" : "in a log of term " + term,
            epoch % 2 == 1 ? ", from a time of one voter" : "");
  }
}
