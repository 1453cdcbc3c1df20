package dev.abreast.view;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.pipeline.Footprint;
import dev.abreast.view.terms.ViewKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query with its parameters, and the state that takes its result from one revision to another.
 * One thread uses it at a time, and may hand it on between any two calls.
 *
 * <pre>{@code
 * view.touch(key, mask, detail);   // for each change since the last advance that it watches
 * view.begin(from, to, to.timeMillis(), parts);
 * while (!view.proceed(budget)) {} // or come back later
 * Result result = view.result();
 * }</pre>
 */
public interface View {
  ViewKey key();

  /** What it runs. Other views may share that, so {@link #memoryBytes} leaves it out. */
  Footprint plan();

  /** Indexes to build before the first advance. Without them the view scans, and is still exact. */
  List<IndexDefinition> indexes();

  /** Those that an advance which has failed had to do without. */
  List<IndexDefinition> missedIndexes();

  /**
   * Whether there is a better plan, which it takes when it next starts over. Any thread may ask.
   */
  boolean isOutdated();

  /**
   * Whether its plan looks for labels everywhere that the graph has them. If not, it must be
   * advanced, though nothing has touched it, and then starts over. Any thread may ask.
   */
  boolean isRightFor(Snapshot graph);

  /** Notes a change for the next advance. Repeated and needless touches do no harm. */
  void touch(long key, long mask, long detail);

  /**
   * Notes that the parts may have changed. Without this, the next advance takes them to be as they
   * were: a view holds no result of a part, but for the small ones in its {@link #leeway}.
   *
   * @param before results for which the view is exact: those of its last advance, or later ones
   *     whose changes {@link Dependents} found to be no concern of it
   */
  void touchParts(Map<ViewKey, Result> before);

  /**
   * Starts an advance, and abandons any that is unfinished. Both snapshots must stay pinned until
   * it ends.
   *
   * @param from any revision at which the graph was still as the last advance saw it, as far as the
   *     view watches it; or null to start over, as the first advance does anyway. It must then make
   *     all its watches anew, since touches after {@code to} may have been dropped
   * @param clockMillis what {@code timestamp()} gives. If it goes backwards, the view starts over
   * @param parts the results at {@code to} of its {@link #parts}
   */
  void begin(@Nullable Snapshot from, Snapshot to, long clockMillis, Map<ViewKey, Result> parts);

  /**
   * Works until the advance ends or about {@code budget} units are spent, and says whether it has
   * ended. A unit is about one read of the graph, or one row.
   *
   * @throws dev.abreast.model.AbreastException {@code too_expensive} if an evaluation from nothing
   *     passes the {@code ViewLimits}, or {@code compacted} if a pin was cancelled. The next
   *     advance then starts over.
   */
  boolean proceed(long budget);

  /**
   * The views whose results it takes as input, as of the last advance. They have no parts of their
   * own. It is the same list for as long as they are the same.
   */
  List<ViewKey> parts();

  /**
   * Whether the last advance was given all its parts. If not, the view has no result for that
   * revision.
   */
  boolean isWhole();

  /**
   * How far its parts may change before it has to be advanced, as of the last advance, or null if
   * that is not known. An advance that stays within it keeps the same object.
   */
  @Nullable Leeway leeway();

  /** Has it do without parts, from the next time that it starts over. */
  void stopSharing();

  /** Lets its next evaluation from nothing take all the work that {@code ViewLimits} allow. */
  void allowAnyGrowth();

  /**
   * Says that its next advance tests changes in place of its sieves. It may spend on that what they
   * would have, and does not start over for the number of its touches.
   */
  void takeOverTests();

  /**
   * As of the last advance that ended whole. It is the same object for as long as it is the same.
   */
  Result result();

  /** The first time at which the clock alone may change the result, or {@code Long.MAX_VALUE}. */
  long nextThresholdMillis();

  /** The units spent so far, over all advances. */
  long work();

  /** An estimate of the state held. */
  long memoryBytes();

  /** Ends every watch, but keeps its result. Its next advance must start over. */
  void forgetState();

  /** Ends every watch. It may be called during an advance, and doesn't read the graph. */
  void close();
}
