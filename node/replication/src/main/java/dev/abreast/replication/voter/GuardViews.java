package dev.abreast.replication.voter;

import dev.abreast.graph.Verdicts;
import dev.abreast.model.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Live views of one commit's guards by query. Any thread may call it, and no call blocks. */
public interface GuardViews {
  /** Whether {@link #verdictsAt} would now answer quickly. */
  boolean isReady();

  /** The most steps that they have taken so far to follow the graph to another revision. */
  long stepsToFollow();

  /** Whether a guard reads the clock. It is known once they are ready. */
  boolean readClock();

  /** Why the node gave up on them, or null if it hasn't. */
  @Nullable Failure failure();

  /** Gives the verdicts at exactly this revision, on any thread. It may never answer. */
  void verdictsAt(long revision, Consumer<Verdicts> answer);

  void close();
}
