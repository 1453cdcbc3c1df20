package dev.abreast.graph;

import dev.abreast.graph.decide.PlannedEntry;
import dev.abreast.graph.decide.Sequencer;
import dev.abreast.model.Commit;
import dev.abreast.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A voter with a sequencer, whose workers and log move only when a test says so. */
final class PlayedLeader implements Sequencer.Host, AutoCloseable {
  /** An entry in the log, and who hears of it, if anyone. */
  record Logged(Stamp stamp, PlannedEntry planned, @Nullable PlayedLeader proposer) {
    List<Outcome> applyTo(Graph graph) {
      return graph.apply(stamp, planned.turn(), planned.commits(), () -> {}).outcomes();
    }
  }

  Graph graph;
  final List<Runnable> tasks = new ArrayList<>();
  final Sequencer sequencer;
  long nowMillis = 1_000_000;
  long limitBytes = Stamp.NO_LIMIT;
  long heapBytes = Stamp.NO_LIMIT;

  /** It is paused for this long after it next reads its steady clock. */
  long pauseMillis;

  private final SplittableRandom random;
  private long submitted;
  private long steadyMillis;

  PlayedLeader(long seed, FeatureLevel level) {
    random = new SplittableRandom(seed);
    graph = new Graph(GraphOptions.DEFAULT, level);
    sequencer = new Sequencer(this, 1 << 24);
  }

  Stamp stampOf(PlannedEntry entry) {
    return new Stamp(FeatureLevel.NEWEST, entry.timeMillis(), nowMillis, limitBytes, heapBytes);
  }

  /** The list gets the outcome once there is one. */
  List<Outcome> submit(Commit commit) {
    return submit(commit, 0);
  }

  List<Outcome> submit(Commit commit, long origin) {
    return submit(CommitCodec.encode(commit), origin);
  }

  List<Outcome> submit(byte[] commit, long origin) {
    List<Outcome> answer = new ArrayList<>();
    byte[] bytes = CommitFormat.withOrigin(commit, origin, ++submitted);
    sequencer.submit(List.of(bytes), answer::addAll);
    return answer;
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  /** Logs and applies all that is settled by now, and returns how many entries that took. */
  int logSettled() {
    List<PlannedEntry> entries = new ArrayList<>();
    for (PlannedEntry entry; (entry = sequencer.take(1 << 20)) != null; ) {
      entries.add(entry);
    }
    for (PlannedEntry entry : entries) {
      sequencer.onApplied(entry, new Logged(stampOf(entry), entry, this).applyTo(graph));
    }
    return entries.size();
  }

  /** Goes on until nothing is left, and returns how many round trips to the log that took. */
  int finish() {
    int trips = 0;
    for (runTasks(); logSettled() > 0; runTasks()) {
      trips++;
    }
    return trips;
  }

  @Override
  public Graph graph() {
    return graph;
  }

  @Override
  public long clockMillis() {
    return nowMillis;
  }

  @Override
  public long steadyMillis() {
    steadyMillis = Math.max(steadyMillis, nowMillis);
    nowMillis += pauseMillis;
    pauseMillis = 0;
    return steadyMillis;
  }

  @Override
  public long draw() {
    return random.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    long dueMillis = nowMillis + delayMillis;
    tasks.add(() -> {
      nowMillis = Math.max(nowMillis, dueMillis);
      task.run();
    });
  }

  @Override
  public void onSettled() {}

  @Override
  public void close() {
    graph.close();
  }
}
