package dev.abreast.faults;

import dev.abreast.faults.load.Load;
import dev.abreast.faults.load.LoadOptions;
import dev.abreast.kit.bank.Ledger;
import dev.abreast.kit.check.Checker;
import dev.abreast.kit.check.Replay;
import dev.abreast.kit.check.Verdict;
import dev.abreast.kit.history.Event;
import dev.abreast.kit.history.MemorySample;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One recorded run. The checker follows the record as it grows, so a breach shows at once. */
final class Trial {
  private static final int PROGRESS_SECONDS = 10;

  /** What happens while the load runs. */
  interface Script {
    void play(Load load) throws IOException, InterruptedException;
  }

  private final FolderRecorder recorder;
  private final FutureTask<Verdict> verdict;
  private long lastCommits;
  private long lastOffered;
  private long lastStates;

  /** Keeps the record in {@code folder/record}. */
  Trial(Path folder) throws IOException {
    Path record = folder.resolve("record");
    recorder = new FolderRecorder(record, System::nanoTime);
    verdict = new FutureTask<>(() -> check(record, recorder::isGrowing));
    Thread.ofPlatform().name("checker").daemon().start(verdict);
  }

  static Verdict check(Path record, BooleanSupplier growing)
      throws IOException, InterruptedException {
    var verdict = new Verdict(System.out::println);
    var replay = Replay.ofAcknowledgements(verdict, new Ledger(), () -> !growing.getAsBoolean());
    var checker = new Checker(replay, failure -> failure.code().isTransient());
    Segments.read(record, growing, checker);
    return checker.finish(System.out);
  }

  /** Runs a load through a script. {@code remark} adds to each line of progress. */
  Verdict run(List<String> urls, LoadOptions options, Supplier<String> remark, Script script)
      throws Exception {
    try (var load = new Load(urls, options, recorder);
        var progress = Executors.newSingleThreadScheduledExecutor()) {
      load.start();
      var _ =
          progress.scheduleAtFixedRate(
              () -> log(progress(load) + remark.get()),
              PROGRESS_SECONDS,
              PROGRESS_SECONDS,
              TimeUnit.SECONDS);
      script.play(load);
      load.settle();
      log("settled after %,d commits".formatted(load.commits()));
    } finally {
      recorder.finish();
    }
    return verdict.get();
  }

  private String progress(Load load) {
    long commits = load.commits() - lastCommits;
    long states = load.states() - lastStates;
    long offered = load.offered() - lastOffered;
    lastCommits += commits;
    lastOffered += offered;
    lastStates += states;
    return "%,d commits/s of %,d offered, %,d pushes/s, %,d stale consoles"
        .formatted(
            commits / PROGRESS_SECONDS,
            offered / PROGRESS_SECONDS,
            states / PROGRESS_SECONDS,
            load.staleConsoles());
  }

  void beginFault(String name) {
    recorder.note(Event.Kind.FAULT, Event.NOBODY, name);
  }

  void onNodeFailed(String what) {
    recorder.note(Event.Kind.NODE_FAILED, Event.NOBODY, what);
  }

  void onMemory(MemorySample sample) {
    recorder.note(Event.Kind.MEMORY, Event.NOBODY, sample.toString());
  }

  /** Gives the time of day, as nodes' logs do, and the record's own time. */
  void log(String line) {
    LocalTime now = LocalTime.now(ZoneId.systemDefault());
    System.out.printf("%tT.%<tL %7.1f s  %s%n", now, recorder.millis() / 1000.0, line);
  }
}
