package dev.abreast.model;

import java.util.List;

/**
 * A commit is durable on a majority of the voters, at this revision and time.
 *
 * @param results what each {@link Change.Cypher} of the commit returned, in order
 */
public record Committed(long revision, long timeMillis, List<Rows> results) implements Outcome {
  public Committed(long revision, long timeMillis) {
    this(revision, timeMillis, List.of());
  }
}
