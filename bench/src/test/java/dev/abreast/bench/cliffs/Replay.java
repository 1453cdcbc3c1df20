package dev.abreast.bench.cliffs;

import dev.abreast.bench.consoles.Enforcement;
import dev.abreast.bench.consoles.Naming;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Runs a workload through the engine on one thread, with all its members or with one. Every run has
 * a new copy of the graph, so none gains from another's indexes, and all see the same commits. Hot
 * commits are left out.
 */
final class Replay implements AutoCloseable {
  /**
   * @param batch how many commits are applied before the engine runs
   * @param timeout how long a run's first evaluations may take, and its commits too
   * @param checked how many consoles are compared with a fresh read at the end
   */
  record Settings(int commits, int commitsPerSecond, int batch, Duration timeout, int checked) {}

  /** This many consoles subscribe at a time. */
  private static final int CONNECTING = 64;

  private final String name;
  private final Settings settings;
  private final Path graphFile = Files.createTempFile("abreast-replay", ".graph");
  private final List<Map<String, Member>> groups;
  private final List<Caller> callers = new ArrayList<>();
  private final List<Commit> commits;

  Replay(String name, Workload workload, Settings settings) throws IOException {
    this(name, workload, settings, false, null);
  }

  /** By name, consoles use names and claims as in a secure benchmark, perhaps under policies. */
  Replay(String name, Workload workload, Settings settings, boolean byName, Enforcement policies)
      throws IOException {
    this.name = name;
    this.settings = settings;
    graphFile.toFile().deleteOnExit();
    List<Workload.Group> written;
    try (var all = workload.groups();
        var steps = workload.commits()) {
      written = all.toList();
      groups = new ArrayList<>(written.stream().map(Workload.Group::members).toList());
      commits =
          steps.filter(step -> !step.hot()).limit(settings.commits()).map(Step::commit).toList();
    }
    try (Graph graph = new Graph(new GraphOptions(0, 1 << 20));
        var loading = workload.graph();
        FileChannel out = FileChannel.open(graphFile, StandardOpenOption.WRITE)) {
      loading.forEach(commit -> {
        var outcome = graph.apply(OneThreadNode.START_MILLIS, commit);
        if (!(outcome instanceof Committed)) {
          throw new IllegalArgumentException("the graph of " + name + " is refused: " + outcome);
        }
      });
      if (byName) {
        useNames(written, policies, graph);
      }
      try (Checkpoint checkpoint = graph.checkpoint(false)) {
        checkpoint.writeTo(out);
      }
    }
  }

  private void useNames(List<Workload.Group> written, Enforcement policies, Graph graph) {
    Map<String, Integer> uses = new HashMap<>();
    groups.forEach(
        group -> group.values().forEach(each -> uses.merge(each.query(), 1, Integer::sum)));
    Naming.Mint mint =
        (subject, confined, claims) -> {
          callers.add(new Caller(claims, confined));
          return subject;
        };
    var naming = new Naming(mint, uses, policies);
    groups.replaceAll(_ -> naming.login(callers.size(), written.get(callers.size())).members());
    Map<String, Definition> all = naming.definitions();
    graph.apply(OneThreadNode.START_MILLIS, List.of(CommitCodec.defining(all, true)));
  }

  /** {@link Cost#WHOLE}, and then the name of each member. */
  List<String> members() {
    List<String> names = new ArrayList<>(List.of(Cost.WHOLE));
    groups.stream().flatMap(group -> group.keySet().stream()).distinct().forEach(names::add);
    return names;
  }

  Cost run(String member) throws IOException {
    try (FileChannel in = FileChannel.open(graphFile);
        OneThreadNode node = new OneThreadNode(Graph.read(in, GraphOptions.DEFAULT))) {
      return new Run(node, member).measure();
    }
  }

  /** The plan of a member, for the first console that has it. */
  String explain(String member) throws IOException {
    int first = (int) groups.stream().takeWhile(group -> !group.containsKey(member)).count();
    var text = new StringBuilder();
    try (FileChannel in = FileChannel.open(graphFile);
        OneThreadNode node = new OneThreadNode(Graph.read(in, GraphOptions.DEFAULT))) {
      node.connect(
              callers.isEmpty() ? Caller.ANONYMOUS : callers.get(first),
              json -> {
                Response answer = ResponseJson.decode(json, 0, json.length);
                text.append(
                    answer instanceof Response.Explained all ? all.plans().get(member) : answer);
              })
          .accept(new Request.Explain(1, Map.of(member, groups.get(first).get(member))));
      node.settle(() -> false);
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    Files.delete(graphFile);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private final class Run {
    private final OneThreadNode node;
    private final String member;
    private final Screen.Tally tally = new Screen.Tally();
    private final List<Screen> screens = new ArrayList<>();
    private boolean isAtRest = true;
    private long applyNanos;
    private int applied;

    Run(OneThreadNode node, String member) {
      this.node = node;
      this.member = member;
    }

    Cost measure() {
      long firstNanos = subscribe();
      long advancesBefore = node.stats().advances();
      long upkeepNanos = isAtRest ? applyCommits() : 0;
      var stats = node.stats();
      if (isAtRest) {
        check();
      }
      return new Cost(
          name,
          member,
          screens.size(),
          firstNanos,
          applied < commits.size(),
          applied,
          applyNanos,
          upkeepNanos,
          stats.advances() - advancesBefore,
          tally.changedGroups,
          tally.changedResults,
          screens.stream().mapToLong(Screen::rows).sum(),
          stats.memoryBytes(),
          tally.compared,
          tally.refusals,
          tally.faults);
    }

    private long subscribe() {
      BooleanSupplier isLate = deadline();
      long nanos = 0;
      for (int i = 0; i < groups.size() && isAtRest; i++) {
        Map<String, Member> all = groups.get(i);
        if (member.equals(Cost.WHOLE) || all.containsKey(member)) {
          screens.add(
              new Screen(
                  all.containsKey(member) ? Map.of(member, all.get(member)) : all,
                  callers.isEmpty() ? Caller.ANONYMOUS : callers.get(i),
                  tally));
          screens.getLast().subscribe(node);
        }
        if (i % CONNECTING == 0 || i == groups.size() - 1) {
          nanos += settle(isLate);
          isAtRest &= !isLate.getAsBoolean();
        }
      }
      return nanos;
    }

    private long applyCommits() {
      BooleanSupplier isLate = deadline();
      long nanos = 0;
      while (applied < commits.size() && isAtRest && !isLate.getAsBoolean()) {
        long start = cpuNanos();
        node.setClock(applied * 1000L / settings.commitsPerSecond());
        for (int i = 0; i < settings.batch() && applied < commits.size(); i++) {
          node.apply(commits.get(applied++));
        }
        applyNanos += cpuNanos() - start;
        nanos += settle(() -> false);
      }
      return nanos;
    }

    /** First lets time pass, in case the engine holds some work back. */
    private void check() {
      node.setClock(applied * 1000L / settings.commitsPerSecond() + 1000);
      settle(() -> false);
      BooleanSupplier isLate = deadline();
      int step = Math.max(1, screens.size() / Math.max(1, settings.checked()));
      for (int i = 0; i < screens.size() && !isLate.getAsBoolean(); i += step) {
        screens.get(i).check(node);
        settle(isLate);
      }
    }

    /** Runs the engine, has the consoles read what it sent, and returns the engine's time. */
    private long settle(BooleanSupplier isLate) {
      long start = cpuNanos();
      isAtRest = node.settle(isLate);
      long nanos = cpuNanos() - start;
      tally.readAll();
      return nanos;
    }

    private BooleanSupplier deadline() {
      long end = System.nanoTime() + settings.timeout().toNanos();
      return () -> System.nanoTime() - end > 0;
    }
  }
}
