package dev.abreast.cli;

import dev.abreast.bench.Bench;
import dev.abreast.bench.commits.Pace;
import dev.abreast.bench.consoles.Hosts;
import dev.abreast.bench.measure.Latencies.Summary;
import dev.abreast.bench.measure.Report;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "bench",
    description = "Run a workload against a cluster, check the answers and report the latencies.",
    subcommands = {
      BenchConsolesCommand.class,
      BenchFloorCommand.class,
      BenchNameWritesCommand.class
    },
    footer = {
      "  abreast bench --url http://127.0.0.1:7400,http://127.0.0.1:7403 --workload w --rate 10000",
      "  abreast bench --workload t --peak --seconds 20 --report peak.json"
    })
final class BenchCommand implements Callable<Integer> {
  private static final int MOST_WRITERS = 8;

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(names = "--rate", paramLabel = "N", description = "Commits a second.")
  private double rate;

  @Option(names = "--peak", description = "Instead of a rate: as many as the cluster takes.")
  private boolean peak;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description = "With --peak, the commits that wait for an answer at once (default: 16384).")
  private int inFlight = 16_384;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to measure (default: until the commits run out).")
  private double seconds = Double.POSITIVE_INFINITY;

  @Option(
      names = "--surge",
      paramLabel = "SECONDS",
      description = "Raise the rate for so long, and give up commits that are refused.")
  private double surgeSeconds;

  @Option(
      names = "--surge-factor",
      paramLabel = "N",
      description = "How many times the rate a surge has (default: 2).")
  private double surgeFactor = 2;

  @Option(
      names = "--warmup",
      paramLabel = "N",
      description = "Seconds of commits before that, left out of the figures (default: 0).")
  private double warmup;

  @Option(
      names = "--surge-at",
      paramLabel = "N",
      description = "The seconds from the end of the warm-up to the surge (default: 0).")
  private double surgeAt;

  /**
   * Saves loading the graph, which was not timed by itself. It is off since a new cluster has no
   * graph. Turn it on to go on where an earlier run ended. See journal/switches.md.
   */
  @Option(names = "--skip-load", description = "The cluster has the graph already.")
  private boolean skipLoad;

  @Option(names = "--load-only", description = "Load the graph, and do no more.")
  private boolean loadOnly;

  @Option(
      names = "--skip-commits",
      paramLabel = "N",
      description = "Start later in commits.jsonl, such as at an earlier report's run.next_commit.")
  private long skipCommits;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "Connections that send commits (default: one for each node, up to 8).")
  private @Nullable Integer writers;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Start no consoles here, and wait at this address for 'bench consoles'.")
  private @Nullable String listen;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "Processes that hold consoles (default: as few as the limit on files allows).")
  private @Nullable Integer hosts;

  @Option(
      names = "--floor",
      paramLabel = "N",
      description = "Afterwards, time a bare broadcast like a hot commit's, from N threads.")
  private int floorSenders;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report there, as JSON.")
  private @Nullable Path reportFile;

  @Option(names = "--json", description = "Print the report as JSON, not as a table.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!loadOnly && peak == (rate > 0)) {
      throw new IllegalArgumentException("give either a positive --rate or --peak");
    }
    if (peak && surgeSeconds > 0) {
      throw new IllegalArgumentException("--surge needs a --rate");
    }
    if (hosts == null ? listen != null : hosts < 1) {
      throw new IllegalArgumentException("--hosts must be positive, and --listen needs it");
    }
    int readers = options.host().threads();
    int connections =
        writers != null ? writers : Math.min(MOST_WRITERS, options.target().urls().size());
    Pace pace =
        new Pace(
            rate,
            inFlight,
            warmup,
            seconds,
            skipCommits,
            connections,
            options.patience(),
            new Pace.Surge(surgeFactor, surgeSeconds, surgeAt));
    Bench bench = new Bench(options.target(), options.folder(), pace, System.err::println);
    if (loadOnly) {
      bench.loadGraph();
      return Exit.OK;
    }
    if (reportFile != null) {
      // Fails now, not after the run, if the report can't be written.
      Files.writeString(reportFile, "");
    }
    Report report = run(bench);
    Report.HotCommits hot = report.hot();
    publish(
        report,
        floorSenders > 0 && hot.commits() > 0
            ? BenchFloorCommand.measure(
                hot.consolesTouched(), hot.pushBytes(), floorSenders, readers)
            : null);
    report.problems().forEach(problem -> System.err.println("abreast: " + Table.plain(problem)));
    return report.problems().isEmpty() ? Exit.OK : Exit.FAILED;
  }

  private Report run(Bench bench) throws IOException, InterruptedException {
    int shares = hosts != null ? hosts : BenchOptions.processesFor(bench.consoles());
    List<Process> processes = new ArrayList<>();
    try (Hosts gathering =
        new Hosts(
            listen != null
                ? BenchOptions.address(listen)
                : new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      if (!skipLoad) {
        bench.loadGraph();
      }
      for (int share = 1; listen == null && share <= shares; share++) {
        processes.add(options.hostProcess(share, shares, gathering.address()).start());
        var _ = processes.getLast().onExit().thenRun(gathering::onHostEnded);
      }
      return bench.run(gathering, shares);
    } finally {
      processes.forEach(Process::destroy);
    }
  }

  private void publish(Report report, @Nullable Summary floor) throws IOException {
    JsonMapper mapper =
        Json.MAPPER.rebuild().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    ObjectNode tree = mapper.valueToTree(report);
    tree.set("problems", mapper.valueToTree(report.problems()));
    if (floor != null) {
      tree.withObjectProperty("hot").set("floor_ms", mapper.valueToTree(floor));
    }
    String text = Json.PRETTY.writeValueAsString(tree) + "\n";
    if (reportFile != null) {
      Files.writeString(reportFile, text);
    }
    System.out.print(json ? text : BenchSummary.of(report, floor));
  }
}
