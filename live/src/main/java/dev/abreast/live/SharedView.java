package dev.abreast.live;

import dev.abreast.model.Member;
import dev.abreast.view.Result;
import dev.abreast.view.ViewKey;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the coordinator knows of one view, and who depends on it. It alone uses the fields. */
final class SharedView {
  /** The {@link #knownThrough} of a view that nothing has touched since its last advance. */
  static final long CURRENT = Long.MAX_VALUE;

  /** What the next advance starts from. */
  enum Footing {
    /** The state of the last advance, with every later change in the inbox. */
    SOUND,
    /** Nothing: the view is new, or has lost track of the changes. */
    NONE,
    /** Nothing, and it is in line for a turn to be evaluated. */
    IN_LINE,
    /** Nothing, and its turn came at {@link #admittedAt}. */
    ADMITTED
  }

  final int id;
  final ViewKey key;
  final Member member;
  final Runner runner;
  final List<SharedView> parts;

  /** The groups that hold this view, once for each of their slots that does. */
  final List<Group> groups = new ArrayList<>(1);

  /** The views that have this one as a part, or null if none ever had. */
  private @Nullable Set<SharedView> dependents;

  /** The newest version, which holds from {@link #advancedTo} through {@link #knownThrough}. */
  @Nullable Version version;

  long advancedTo = -1;
  long knownThrough = -1;

  /** The last revision before {@link #advancedTo} at which the view was known. */
  long knownBefore = -1;

  /** The time from which the version no longer holds, whatever the data does. */
  long thresholdMillis = Long.MAX_VALUE;

  /** The results of the parts from which the version was computed. */
  List<Result> partResults = List.of();

  /** The changes that no advance has taken yet. */
  @Nullable Touches inbox;

  Footing footing = Footing.NONE;

  /** No advance may aim before this revision, since the inbox starts there. */
  long admittedAt;

  /** Whether another thread has the runner. */
  boolean away;

  /** Whether it is on the scheduler's list. */
  boolean queued;

  /** Whether some cut in progress may lack this view's version. */
  boolean awaited;

  /** Whether its groups have already been told of the change that time will make next. */
  boolean rung;

  /** How many advances in a row ended because their revision left history. */
  int setbacks;

  long lastWork;
  long totalWork;
  long advances;
  long memoryBytes;
  long unusedSinceMillis;

  /** The only field that other threads read: it stops an advance that nobody needs. */
  volatile boolean dropped;

  SharedView(Context context, int id, ViewKey key, Member member, List<SharedView> parts) {
    this.id = id;
    this.key = key;
    this.member = member;
    this.parts = parts;
    runner = new Runner(context, key, id);
  }

  /** Reads from both ends of this object. The result means nothing. */
  long readAhead() {
    return knownThrough + (version == null ? 0 : 1);
  }

  boolean isCurrent() {
    return knownThrough == CURRENT;
  }

  /** A part that is touched tells its dependents only once it has changed or gone away. */
  boolean isCurrentWithParts() {
    for (int i = 0; i < parts.size(); i++) {
      if (!parts.get(i).isCurrent()) {
        return false;
      }
    }
    return isCurrent();
  }

  /** The version at a revision that has been routed and has this time, if that is known. */
  @Nullable Version versionAt(long revision, long timeMillis) {
    boolean holds =
        advancedTo <= revision && revision <= knownThrough && timeMillis < thresholdMillis;
    return holds ? version : null;
  }

  boolean isPart() {
    return dependents != null;
  }

  Set<SharedView> dependents() {
    return dependents == null ? Set.of() : dependents;
  }

  void addDependent(SharedView view) {
    if (dependents == null) {
      dependents = new ObjectLinkedOpenHashSet<>();
    }
    dependents.add(view);
  }

  boolean isUsed() {
    return !groups.isEmpty() || !dependents().isEmpty();
  }
}
