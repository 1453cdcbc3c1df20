package dev.abreast.bench.cliffs;

import static java.util.Comparator.comparingDouble;

import dev.abreast.bench.consoles.Enforcement;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.generated.Generated;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/cliffs}. It exits with 1 if a console's rows were wrong. */
@Command(
    name = "scripts/cliffs",
    showDefaultValues = true,
    description = "Replays workloads through the engine on one thread, and ranks what they cost.")
final class Cliffs implements Callable<Integer> {
  private static final Pattern SEEDS = Pattern.compile("(\\d{1,18})(?:-(\\d{1,18}))?");
  private static final int CHECKED_CONSOLES = 100;

  @Parameters(
      arity = "1..*",
      paramLabel = "WORKLOAD",
      description = "A seed, a range of seeds such as 1-20, or a workload folder.")
  private List<String> workloads = List.of();

  @Option(names = "--edges", description = "The size of a seed's graph.")
  private long edges = 1_000_000;

  @Option(names = "--consoles", description = "A seed's consoles; 0 is one for every 500 edges.")
  private int consoles;

  @Option(names = "--commits", description = "Commits in each replay.")
  private int commits = 20_000;

  @Option(names = "--rate", description = "Commits in a second of the engine's clock.")
  private int rate = 30_000;

  @Option(names = "--batch", description = "Commits that are applied before the engine runs.")
  private int batch = 1;

  @Option(
      names = "--seconds",
      description = "The most for a replay's first evaluations, and for its commits.")
  private int seconds = 20;

  @Option(
      names = "--only",
      split = ",",
      description = "Replay just these members; 'all' is the whole group.")
  private List<String> only = List.of();

  @Option(
      names = "--by-name",
      description = "Use names and claims, as SECURE=1 does in a benchmark.")
  private boolean byName;

  @Option(names = "--policies", description = "The same, under the policies in this file.")
  private Path policies;

  @Option(names = "--sees-all", description = "Send what --policies would, but apply none.")
  private boolean seesAll;

  @Option(names = "--explain", description = "Show each member's plan.")
  private boolean explains;

  @Option(names = "--top", description = "Rows in each ranking.")
  private int top = 10;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean wantsHelp;

  private final List<Cost> costs = new ArrayList<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Cliffs()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    if (batch < 1 || rate < 1) {
      throw new IllegalArgumentException("--batch and --rate must be positive");
    }
    warmUp();
    for (String text : workloads) {
      Matcher seeds = SEEDS.matcher(text);
      if (!seeds.matches()) {
        Path folder = Path.of(text);
        replay(
            String.valueOf(folder.getFileName()), new FolderWorkload(new WorkloadFolder(folder)));
        continue;
      }
      long last = Long.parseLong(seeds.group(seeds.group(2) == null ? 1 : 2));
      for (long seed = Long.parseLong(seeds.group(1)); seed <= last; seed++) {
        var workload =
            new Generated(
                new WorkloadSize(edges, consoles > 0 ? consoles : (int) (edges / 500), rate, seed));
        System.out.println();
        workload.describe().forEach(System.out::println);
        replay("seed " + seed, workload);
      }
    }
    for (boolean whole : new boolean[] {false, true}) {
      rank(whole, "advances for each changed result", Cost::advancesPerChange);
      rank(whole, "time for each commit", Cost::upkeepMicros);
      rank(whole, "bytes for each row", Cost::bytesPerRow);
      rank(
          whole,
          "time of first evaluation, for each console",
          cost -> (double) cost.firstNanos() / cost.consoles());
    }
    return costs.stream().allMatch(cost -> cost.faults().isEmpty()) ? 0 : 1;
  }

  /** Has the engine compiled, so that the first workload isn't charged for that. */
  private void warmUp() throws IOException {
    var settings = new Replay.Settings(30_000, rate, batch, Duration.ofSeconds(3), 1);
    try (var replay =
        new Replay("", new Generated(new WorkloadSize(100_000, 200, rate, 0)), settings)) {
      replay.run(Cost.WHOLE);
    }
  }

  private void replay(String name, Workload workload) throws IOException {
    var settings =
        new Replay.Settings(commits, rate, batch, Duration.ofSeconds(seconds), CHECKED_CONSOLES);
    Enforcement declared = policies == null ? null : Enforcement.read(policies, !seesAll);
    try (var replay = new Replay(name, workload, settings, byName || declared != null, declared)) {
      System.out.println(Cost.HEADING);
      for (String member : replay.members()) {
        if (only.isEmpty() || only.contains(member.equals(Cost.WHOLE) ? "all" : member)) {
          costs.add(replay.run(member));
          System.out.println(costs.getLast());
          if (explains && !member.equals(Cost.WHOLE)) {
            System.out.print(replay.explain(member).indent(4));
          }
        }
      }
    }
  }

  /** A workload that never came to its commits is the worst of all. */
  private void rank(boolean whole, String measure, ToDoubleFunction<Cost> value) {
    List<Cost> ranked =
        costs.stream()
            .filter(cost -> cost.isWhole() == whole)
            .sorted(
                comparingDouble((Cost cost) ->
                        whole && cost.gaveUp() && cost.commits() == 0
                            ? Double.MAX_VALUE
                            : value.applyAsDouble(cost))
                    .reversed())
            .toList();
    if (ranked.size() > 1) {
      System.out.printf(
          "%nThe worst %s by %s%n%s%n", whole ? "workloads" : "members", measure, Cost.HEADING);
      ranked.stream().limit(top).forEach(System.out::println);
    }
  }
}
