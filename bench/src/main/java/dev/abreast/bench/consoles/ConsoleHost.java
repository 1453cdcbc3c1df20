package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Sample;
import dev.abreast.bench.measure.Vitals;
import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.Target;
import dev.abreast.bench.workload.Lines;
import dev.abreast.bench.workload.TaggedLine;
import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes one share of the consoles through a run. */
public final class ConsoleHost {
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(30);
  private static final int SOCKET_THREADS_PER_CREW = 2;
  private static final long MILLIS_BETWEEN_LATE = 100;

  private static final String IDLE_QUERY = "MATCH (v:BenchIdle {id: $idle}) RETURN v.id AS id";

  private final Target target;
  private final Share share;
  private final HostOptions options;
  private final List<Group> groups = new ArrayList<>();
  private final List<Panels> panels = new ArrayList<>();
  private final BitSet restless = new BitSet();
  private final Map<String, Integer> usesInFile = new HashMap<>();
  private final Choices choices;
  private final List<ConsoleThread> consoleThreads = new ArrayList<>();
  private final int consolesInFile;

  public ConsoleHost(Target target, WorkloadFolder folder, Share share, HostOptions options)
      throws IOException {
    this.target = target;
    this.share = share;
    this.options = options;
    int console = 0;
    try (Lines lines = folder.groups()) {
      for (byte[] line; (line = lines.next()) != null; console++) {
        Group group = TaggedLine.parseGroup(line, lines);
        boolean idle = group.tag() == Tag.PLAIN && options.habits().isIdle(console);
        if (idle) {
          group =
              new Group(
                  Map.of("idle", new Member(IDLE_QUERY, Map.of("idle", (long) console))),
                  Tag.PLAIN);
        }
        group.members().values().stream()
            .filter(member -> member.name() == null)
            .forEach(member -> usesInFile.merge(member.query(), 1, Integer::sum));
        if (share.holds(console)) {
          restless.set(groups.size(), group.tag() == Tag.PLAIN && !idle);
          groups.add(group);
          panels.add(new Panels(console, group, Logins.BY_TEXT));
        }
      }
    }
    consolesInFile = console;
    choices = new Choices(options.habits().changesPerSecond() > 0 ? groups : List.of());
  }

  /**
   * Has each console use names and a token of its own.
   *
   * @return what the cluster must define
   */
  public Map<String, Definition> useNames(Naming.Mint mint, @Nullable Enforcement enforcement) {
    Naming naming = new Naming(mint, usesInFile, enforcement);
    for (int i = 0; i < groups.size(); i++) {
      panels.set(i, new Panels(numberOf(i), groups.get(i), naming));
    }
    choices.examples().forEach(naming::chosen);
    return naming.definitions();
  }

  private int numberOf(int place) {
    return place * share.of() + share.number() - 1;
  }

  /** Returns when the run has ended. */
  public void run(InetSocketAddress coordinator) throws IOException, InterruptedException {
    try (Uplink uplink = new Uplink(coordinator, share, consolesInFile);
        Dialer dialer = new Dialer(target, options.threads(), options.followsHints())) {
      formCrews(dialer, uplink);
      Vitals.Reading vitals;
      try {
        join(uplink.awaitRevision());
        uplink.send(List.of(new Sample.Ready()));
        vitals = watchTraffic(uplink);
      } finally {
        consoleThreads.forEach(ConsoleThread::hangUp);
      }
      uplink.finish(new Sample.Finished(vitals));
    } finally {
      consoleThreads.forEach(ConsoleThread::stop);
    }
  }

  private void formCrews(Dialer dialer, Uplink uplink) {
    int count = Math.ceilDiv(options.threads(), SOCKET_THREADS_PER_CREW);
    for (int i = 0; i < count; i++) {
      consoleThreads.add(new ConsoleThread(dialer, share.number() * count + i, uplink::send));
    }
    for (int i = 0; i < groups.size(); i++) {
      boolean late = i >= groups.size() - options.late();
      consoleThreads
          .get(i % count)
          .add(
              numberOf(i),
              i + share.number() - 1,
              groups.get(i),
              panels.get(i),
              late,
              i % options.timeOneIn() == 0,
              restless.get(i));
    }
  }

  private void join(long graphRevision) throws InterruptedException {
    int atOnce = Math.ceilDiv(options.connecting(), consoleThreads.size());
    consoleThreads.forEach(consoleThread -> consoleThread.connect(graphRevision, atOnce));
    await(ConsoleThread::notJoined, JOIN_TIMEOUT);
    consoleThreads.forEach(ConsoleThread::giveUpJoining);
  }

  private Vitals.Reading watchTraffic(Uplink uplink) throws IOException, InterruptedException {
    consoleThreads.forEach(consoleThread ->
        consoleThread.startChecks(options.checksPerSecond() / consoleThreads.size()));
    uplink.awaitRevision();
    Habits habits = options.habits().part(consoleThreads.size());
    consoleThreads.forEach(consoleThread -> consoleThread.startChurn(habits, choices));
    uplink.awaitRevision();
    Vitals vitals = Vitals.start();
    consoleThreads.forEach(consoleThread ->
        consoleThread.startLateConsoles(MILLIS_BETWEEN_LATE * consoleThreads.size()));
    long finalRevision = uplink.awaitRevision();
    Vitals.Reading reading = vitals.stop();
    consoleThreads.forEach(consoleThread -> consoleThread.finishAt(finalRevision));
    await(ConsoleThread::behind, FINISH_TIMEOUT);
    consoleThreads.forEach(ConsoleThread::audit);
    await(ConsoleThread::unaudited, FINISH_TIMEOUT);
    return reading;
  }

  private void await(ToLongFunction<ConsoleThread> remaining, Duration timeout)
      throws InterruptedException {
    Clock.awaitZero(
        () -> consoleThreads.stream().mapToLong(remaining).sum(), timeout, options.patience());
  }
}
