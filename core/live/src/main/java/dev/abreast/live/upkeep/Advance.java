package dev.abreast.live.upkeep;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.cut.Version;
import dev.abreast.live.route.Growth;
import dev.abreast.live.route.Inbox;
import dev.abreast.live.route.Latecomer;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.terms.PlanningWork;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.ReadAhead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One view on its way to one revision. It can stop when a budget is spent, and go on later on
 * another thread.
 *
 * <p>If the view's time threshold has passed, it takes two steps: the data, and then the clock.
 * That tells a change by time alone, which a group hears of only once a second, from one by a
 * write.
 */
final class Advance extends Latecomer {
  /** A view whose parts keep changing faster than they can be evaluated does without them. */
  static final int MOST_UNWHOLE = 8;

  /**
   * Reading a thread's CPU time is a system call, so only one brief advance in this many is timed.
   */
  private static final int TIMED_EVERY = 16;

  private static final int BRIEF_WORK = 500;

  private enum Step {
    NEW,
    DATA_ALONE,
    LAST,
    ENDED
  }

  /** How the {@link Pacer} counts it while another thread has it. */
  enum PacedAs {
    NOT_PACED,
    BRIEF,
    LONG
  }

  final SharedView shared;
  PacedAs pacedAs = PacedAs.NOT_PACED;

  /** Whether it makes no watches, so that the view is known at this one revision. */
  private final boolean isPoll;

  final Map<ViewKey, Result> parts;

  /** Where the view's state holds, or null if it must be evaluated from nothing. */
  final @Nullable Snapshot from;

  /** The work of the view's last advance, or 0 if this one starts from nothing. */
  final long previousWork;

  private final Runner runner;
  private final @Nullable Inbox touches;
  private final int touchCount;
  private final Map<ViewKey, Result> partsBefore;
  final boolean stopsSharing;

  /** If not, the view's clock may have passed the threshold, which is that of its last version. */
  private final boolean wasWhole;

  private final @Nullable Version before;
  private final boolean hasConsoles;
  private final long earlierWork;
  private final boolean savesRouting;
  private final boolean wasParked;
  @Nullable Growth growth;

  /** Set when it is lent to another thread. */
  @Nullable Urgency urgency;

  /** For how many advances the time of its next slice counts. */
  private int timeWeight;

  private Step step = Step.NEW;
  private boolean sameData;

  /** The outcome: a version, a failure, or neither if it lacked a part or was dropped meanwhile. */
  @Nullable Version version;

  @Nullable Failure failure;

  /** Whether that version differs from the last by more than the passing of time. */
  boolean changesData;

  /** Whether it cost too much without an index that a newer revision has. */
  boolean mayDoBetter;

  List<ViewKey> partKeys = List.of();
  @Nullable Leeway leeway;
  long thresholdMillis;
  long work;
  long memoryBytes;
  long cpuNanos;

  /** What the {@link Overlap} has counted for it. */
  long overlapBytes;

  /** {@link #mostReplacedBytes}, if it has ended with other rows. */
  long replacedBytes;

  Advance(
      SharedView shared,
      @Nullable Snapshot from,
      Snapshot to,
      @Nullable Inbox touches,
      Map<ViewKey, Result> parts,
      boolean isPoll) {
    super(to);
    this.isPoll = isPoll;
    lostTrack = isPoll;
    this.shared = shared;
    this.from = from;

    this.touches = touches;
    touchCount = touches == null ? 0 : touches.size();
    this.parts = parts;
    runner = shared.runner;
    runner.chooseStandIn(shared.groups);

    partsBefore = shared.partResults;
    before = shared.version;
    stopsSharing = shared.hasLostParts || shared.unwhole > MOST_UNWHOLE;
    wasWhole = shared.unwhole == 0;
    hasConsoles = !shared.isPart() && !shared.groups.isEmpty();
    thresholdMillis = shared.thresholdMillis;
    previousWork = from == null ? 0 : shared.lastWork > 0 ? shared.lastWork : shared.startWork;
    earlierWork = from == null ? 0 : shared.workSinceStart;
    timeWeight =
        from == null || shared.lastWork > BRIEF_WORK
            ? 1
            : (shared.id + shared.advances) % TIMED_EVERY == 0 ? TIMED_EVERY : 0;
    growth = shared.growth;
    savesRouting = shared.savesRouting;
    shared.savesRouting &= shared.inbox != null;
    wasParked = shared.wasParked;
    shared.wasParked &= shared.inbox != null;
  }

  @Override
  protected long workToStartOver(Snapshot graph, long graphSize) {
    return growth == null ? graphSize : growth.scale(workSinceStart(), graph, graphSize);
  }

  long workSinceStart() {
    return earlierWork + work;
  }

  /** The size of the result that it replaces. */
  long oldBytes() {
    return before == null ? 0 : before.result.bytes();
  }

  /** At most how much of that result it has built anew. */
  long mostReplacedBytes() {
    return Math.min(oldBytes(), work * Frame.BYTES_PER_UNIT);
  }

  /** Brings what settling them uses into the processor's cache, from those of other cores. */
  static void readAhead(List<Advance> ended) {
    long read = 0;
    for (Advance advance : ended) {
      read += advance.checkedThrough + advance.replacedBytes + advance.shared.readAllAhead();
    }
    for (Advance advance : ended) {
      SharedView view = advance.shared;
      read += advance.lateThrough() + view.groups.size() + view.client.readAhead();
    }
    for (Advance advance : ended) {
      List<Group> groups = advance.shared.groups;
      read += groups.isEmpty() ? 0 : groups.getFirst().readAhead();
    }
    ReadAhead.keep(read);
  }

  int touchCount() {
    return touchCount;
  }

  @Override
  protected int viewId() {
    return shared.id;
  }

  @Override
  protected int giveUps() {
    return shared.giveUps;
  }

  @Override
  protected boolean hasFailed() {
    return failure != null;
  }

  @Override
  protected @Nullable LongArrayList newWatches() {
    return runner.newWatches;
  }

  @Override
  protected long lateThrough() {
    return runner.lateThrough;
  }

  @Override
  protected void forgetNewWatches() {
    runner.forgetNewWatches();
  }

  /** Works for about {@code budget} units, and says whether the advance has ended. */
  boolean run(long budget) {
    // A view may be planned again at any point of an advance.
    return shared.dropped || PlanningWork.unless(() -> shared.dropped, () -> runSlice(budget));
  }

  private boolean runSlice(long budget) {
    long startNanos = timeWeight == 0 ? 0 : runner.threadNanos();
    try {
      View view = runner.view(to);
      long workBefore = view.work();
      if (step == Step.NEW) {
        begin(view);
      }
      while (step != Step.ENDED && proceed(view, budget)) {
        endStep(view);
      }
      work += view.work() - workBefore;
      memoryBytes = runner.account(view, step == Step.ENDED);
      replacedBytes = version == null || version.equals(before) ? 0 : mostReplacedBytes();
      return step == Step.ENDED;
    } catch (RuntimeException e) {
      failure = Refusals.of(e);
      version = null;
      runner.releaseFreed();
      return true;
    } finally {
      runner.updateIndex();
      long nanos = timeWeight == 0 ? 0 : timeWeight * (runner.threadNanos() - startNanos);
      cpuNanos += nanos;
      if (before == null) {
        runner.countStarting(nanos);
      }
      timeWeight = 1;
    }
  }

  /** If it has cost too much: the indexes that it had to do without. */
  List<IndexDefinition> indexesToBlame() {
    return failure != null && failure.code() == ErrorCode.TOO_EXPENSIVE
        ? runner.missedIndexes()
        : List.of();
  }

  boolean hasFewerRowsThan(long rows) {
    return version != null && version.result.rowCount() < rows;
  }

  /** Makes the bytes that consoles will most likely need, to spare their socket threads. */
  void encodeAhead() {
    if (version != null && failure == null && hasConsoles) {
      try {
        version.encodings.prepareFrom(Version.encodingsOf(before));
      } catch (AbreastException tooLarge) {
        failure = tooLarge.failure();
      }
    }
  }

  private void begin(View view) {
    runner.setMakesWatches(!isPoll);
    if (touches != null) {
      touches.tell(view);
    }
    boolean twoSteps = from != null && wasWhole && thresholdMillis <= to.timeMillis();
    view.touchParts(partsBefore);
    if (stopsSharing) {
      view.stopSharing();
    }
    if (savesRouting && before != null) {
      view.takeOverTests();
    }
    if (wasParked || (savesRouting && before != null && from == null)) {
      view.allowAnyGrowth();
    }
    view.begin(from, to, twoSteps ? thresholdMillis - 1 : to.timeMillis(), parts);
    if (from == null) {
      growth = Growth.from(to, view.plan().extent());
    }
    step = twoSteps ? Step.DATA_ALONE : Step.LAST;
  }

  /**
   * No revision has the new data at the old time, so that step is left out if it costs too much.
   */
  private boolean proceed(View view, long budget) {
    try {
      return view.proceed(budget);
    } catch (AbreastException refusal) {
      if (step != Step.DATA_ALONE || refusal.code() != ErrorCode.TOO_EXPENSIVE) {
        throw refusal;
      }
      view.begin(to, to, to.timeMillis(), parts);
      step = Step.LAST;
      return false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A view keeps its result object while the rows stay.
  private void endStep(View view) {
    partKeys = view.parts();
    leeway = view.leeway();
    if (!view.isWhole()) {
      step = Step.ENDED;
      return;
    }
    Result result = view.result();
    if (step == Step.DATA_ALONE) {
      sameData = before != null && result == before.result;
      view.begin(to, to, to.timeMillis(), parts);
      step = Step.LAST;
    } else {
      version = before == null ? runner.firstVersion(result) : before.next(result, sameData);
      changesData = before == null || version.differsInDataFrom(before);
      thresholdMillis = Math.max(view.nextThresholdMillis(), to.timeMillis() + 1);
      step = Step.ENDED;
    }
  }
}
