package dev.abreast.graph.apply;

import dev.abreast.graph.Envelope;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.HalfLoaded;

/** Knows when the graph was last {@link HalfLoaded}. */
public final class LoadWatch {
  private final Name label = Name.of(HalfLoaded.MARK.label());
  private final Snapshot newest;
  private final JobKeeper jobs;
  private volatile long lastHalfLoaded = -1;

  /** {@code newest} moves with the writer's data, which is now at {@code revision}. */
  LoadWatch(Snapshot newest, JobKeeper jobs, long revision) {
    this.jobs = jobs;
    this.newest = newest;
    note(revision);
  }

  /** Takes each revision before it can be read. */
  void note(long revision) {
    if (jobs.closesGraph() || newest.findVertex(label, HalfLoaded.MARK.id()) != Snapshot.NONE) {
      lastHalfLoaded = revision;
    }
  }

  /** Whether it was so at this revision or a later one. Any thread may ask. */
  public boolean wasHalfLoadedSince(long revision) {
    return lastHalfLoaded >= revision;
  }

  /** A console's commit may come through a node that has not yet seen the load begin. */
  boolean holdsBack(EncodedCommit commit, long revision, FeatureLevel level) {
    return commit.subject != Envelope.NO_SUBJECT
        && wasHalfLoadedSince(revision)
        && level.atLeast(FeatureLevel.NINE);
  }
}
