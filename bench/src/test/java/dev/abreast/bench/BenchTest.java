package dev.abreast.bench;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.bench.FakeCluster.Fault;
import dev.abreast.bench.commits.Pace;
import dev.abreast.bench.consoles.ConsoleHost;
import dev.abreast.bench.consoles.Habits;
import dev.abreast.bench.consoles.HostOptions;
import dev.abreast.bench.consoles.Hosts;
import dev.abreast.bench.consoles.Share;
import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Report;
import dev.abreast.bench.net.Target;
import dev.abreast.bench.workload.WorkloadFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BenchTest {
  private static final int GRAPH = 3;
  private static final int COMMITS = 300;
  private static final int SHARES = 2;
  private static final Pace STEADY =
      new Pace(600, 1, 0, Double.POSITIVE_INFINITY, 0, 2, Clock.FOREVER);
  private static final Habits CHURN = new Habits(100, 10, 0);
  private static final String GROUP = "\"members\":{\"m\":{\"query\":\"RETURN 1\"}}}\n";

  @TempDir private Path folder;

  @BeforeEach
  void writeWorkload() throws IOException {
    write("graph.jsonl", puts(0, GRAPH));
    write(
        "groups.jsonl",
        ("{" + GROUP).repeat(6) + "{\"tag\":\"slow\"," + GROUP + "{\"tag\":\"expensive\"," + GROUP);
    write("commits.jsonl", puts(GRAPH, GRAPH + COMMITS));
  }

  @Test
  void reportsAnHonestClusterAsSound() throws Exception {
    String hot =
        "{\"do\":[{\"put\":[\"V\",\"hot\"],\"set\":{\"tag\":1}}], \"tag\": \"hot\"}\r\n\r\n";
    String refused = "{\"if\":[{\"absent\":[\"V\",0]}],\"do\":[]}\n";
    write("commits.jsonl", "\uFEFF" + puts(GRAPH, 49) + hot + refused + puts(50, 300));
    try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
      Report report =
          run(cluster, new Pace(600, 1, 0, Double.POSITIVE_INFINITY, 0, 1, Clock.FOREVER));

      assertThat(report.violations()).isZero();
      assertThat(report.lostConsoles()).isZero();
      assertThat(report.run().failedCommits()).isZero();
      assertThat(report.consoles()).isEqualTo(8);
      assertThat(report.ackMs().count()).isEqualTo(298);
      assertThat(report.refusedPerS()).isPositive();
      assertThat(report.hot().consolesTouched()).isEqualTo(6);
      assertThat(report.freshMs().count()).isEqualTo(6 * (300 / FakeCluster.PERIOD - 1));
      assertThat(report.expensive().freshMs().count()).isEqualTo(300 / FakeCluster.PERIOD - 1);
      assertThat(report.slow().freshMs().count()).isEqualTo(300 / FakeCluster.PERIOD - 1);
      assertThat(report.checked()).isGreaterThanOrEqualTo(8);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "WRONG_BASE, has base",
    "WRONG_ROW, where a read gives",
    "LATE_FIRST, had changed before",
    "REPEATED_PUSH, is not later",
    "STALE_SNAPSHOT, first snapshot",
    "REUSED_REVISION, that one is lost",
    "STALE_READ, a fresh read"
  })
  void noticesAPlantedFault(Fault fault, String words) throws Exception {
    try (FakeCluster cluster = new FakeCluster(fault)) {
      Report report = run(cluster, STEADY);

      assertThat(report.violationExamples()).anyMatch(example -> example.contains(words));
      assertThat(report.problems()).anyMatch(problem -> problem.contains("violations"));
    }
  }

  @Test
  void failsARunThatLosesAConsole() throws Exception {
    try (FakeCluster cluster = new FakeCluster(Fault.ENDED_GROUP)) {
      Report report = run(cluster, STEADY);

      assertThat(report.lostConsoles()).isEqualTo(1);
      assertThat(report.problems()).anyMatch(problem -> problem.contains("too_expensive"));
    }
  }

  @Test
  void keepsAConsoleWhoseSyncCrossesTheEndOfItsGroup() throws Exception {
    try (FakeCluster cluster = new FakeCluster(Fault.SHED_BEFORE_SYNC)) {
      Report report = run(cluster, STEADY);

      assertThat(report.lostExamples()).isEmpty();
      assertThat(report.moves()).containsEntry("overloaded: busy", 1L);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPED_CONNECTIONS", "OVERLOADED_ONCE"})
  void appliesEachCommitOnceAndKeepsEveryConsoleThroughAFailure(Fault fault) throws Exception {
    try (FakeCluster cluster = new FakeCluster(fault)) {
      Report report = run(cluster, STEADY);

      assertThat(cluster.applied).containsExactlyInAnyOrderElementsOf(ids(GRAPH + COMMITS));
      assertThat(report.violations()).isZero();
      assertThat(report.lostConsoles()).isZero();
      assertThat(report.otherRevisions()).isZero();
      assertThat(report.reconnects()).isEqualTo(fault == Fault.DROPPED_CONNECTIONS ? 6 : 0);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "DROPPED_CONNECTIONS"})
  void keepsEveryConsoleRightWhilePanelsChangeAndConsolesAreReplaced(Fault fault) throws Exception {
    try (FakeCluster cluster = new FakeCluster(fault)) {
      Report report = runWith(cluster, CHURN);

      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.lostExamples()).isEmpty();
      assertThat(report.churn().changeMs().count()).isPositive();
      assertThat(report.churn().joinMs().count()).isPositive();
      assertThat(cluster.newGroups).hasSizeGreaterThan(20);
      assertThat(report.firstSnapshotMs().count()).isEqualTo(20);
      assertThat(report.moves().isEmpty()).isEqualTo(fault == Fault.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "OLD_PARAMETERS, where a read gives",
    "UNSENT_PANEL, lacks the whole of the changed member",
    "REFUSED_CHANGE, changes of a panel refused"
  })
  void noticesAFaultInAChangeOfAPanel(Fault fault, String words) throws Exception {
    try (FakeCluster cluster = new FakeCluster(fault)) {
      assertThat(runWith(cluster, CHURN).problems()).anyMatch(problem -> problem.contains(words));
    }
  }

  @Test
  void givesTheIdleShareNoneOfTheWorkloadsQueries() throws Exception {
    try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
      Report report = runWith(cluster, new Habits(0, 0, 0.25));

      assertThat(report.violationExamples()).isEmpty();
      assertThat(cluster.newGroups)
          .hasSize(20)
          .filteredOn(group -> !group.members().containsKey("m"))
          .hasSizeBetween(4, 6);
    }
  }

  @Test
  void findsThePeakWithNoConsoles() throws Exception {
    write("groups.jsonl", "");
    try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
      Report report =
          run(cluster, new Pace(0, 16, 0, Double.POSITIVE_INFINITY, 100, 2, Clock.FOREVER));

      assertThat(report.ackMs().count()).isEqualTo(COMMITS - 100);
      assertThat(report.run().nextCommit()).isEqualTo(COMMITS);
      assertThat(report.problems()).isEmpty();
    }
  }

  @Test
  void loadsTheGraphInOrderAcrossALostConnection() throws Exception {
    write("graph.jsonl", puts(0, 20_000));
    try (FakeCluster cluster = new FakeCluster(Fault.DROPPED_CONNECTIONS)) {
      bench(cluster, STEADY).loadGraph();

      assertThat(cluster.applied).isEqualTo(ids(20_000));
    }
  }

  @Test
  void namesTheLineOfABadFile() throws Exception {
    try (FakeCluster cluster = new FakeCluster(Fault.NONE)) {
      write("graph.jsonl", puts(0, 2) + "{\"dos\":[]}\n");
      assertThatThrownBy(bench(cluster, STEADY)::loadGraph)
          .hasMessageContaining("graph.jsonl, line 3");

      write("groups.jsonl", "{" + GROUP + "\n{\"members\":7}\n");
      assertThatThrownBy(() -> bench(cluster, STEADY)).hasMessageContaining("groups.jsonl, line 3");
    }
  }

  @Test
  void timesEachRoundOfABroadcast() throws Exception {
    assertThat(Broadcast.measure(50, 300, 2, 1, 3).values())
        .hasSize(3)
        .allMatch(nanos -> nanos > 0);
  }

  private Bench bench(FakeCluster cluster, Pace pace) throws IOException {
    return new Bench(target(cluster), new WorkloadFolder(folder), pace, _ -> {});
  }

  private Report run(FakeCluster cluster, Pace pace) throws Exception {
    return run(cluster, pace, Habits.NONE);
  }

  /** Each console has a parameter of its own. */
  private Report runWith(FakeCluster cluster, Habits habits) throws Exception {
    String group = "{\"members\":{\"m\":{\"query\":\"RETURN $k\",\"params\":{\"k\":%d}}}}\n";
    write("groups.jsonl", IntStream.range(0, 20).mapToObj(group::formatted).collect(joining()));
    return run(cluster, new Pace(300, 1, 0, Double.POSITIVE_INFINITY, 0, 2, Clock.FOREVER), habits);
  }

  private Report run(FakeCluster cluster, Pace pace, Habits habits) throws Exception {
    Bench bench = bench(cluster, pace);
    bench.loadGraph();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Hosts hosts = new Hosts(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      for (int share = 1; share <= SHARES; share++) {
        ConsoleHost host =
            new ConsoleHost(
                target(cluster),
                new WorkloadFolder(folder),
                new Share(share, SHARES),
                new HostOptions(1, 2, 0, 500, false, 1, habits, pace.patience()));
        var _ =
            threads.submit(() -> {
              host.run(hosts.address());
              return null;
            });
      }
      return bench.run(hosts, SHARES);
    }
  }

  private static Target target(FakeCluster cluster) {
    return Target.open(cluster.server.url());
  }

  private void write(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  private static String puts(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(id -> "{\"do\":[{\"put\":[\"V\"," + id + "]}]}\n")
        .collect(joining());
  }

  private static List<Long> ids(int count) {
    return LongStream.range(0, count).boxed().toList();
  }
}
