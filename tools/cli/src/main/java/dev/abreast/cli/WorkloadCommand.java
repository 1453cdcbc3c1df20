package dev.abreast.cli;

import dev.abreast.bench.workload.Payments;
import dev.abreast.bench.workload.Retail;
import dev.abreast.bench.workload.Routes;
import dev.abreast.bench.workload.Social;
import dev.abreast.bench.workload.Transfers;
import dev.abreast.bench.workload.Trucks;
import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.WorkloadWriter;
import dev.abreast.bench.workload.freight.Freight;
import dev.abreast.bench.workload.freight.Reach;
import dev.abreast.bench.workload.generated.Generated;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "workload",
    description = "Write a workload folder for the bench command.",
    footer = {
      "  abreast workload freight --edges 2000000 --consoles 4000 --commits 650000 --rate 10000 --out w",
      "  abreast workload transfers --edges 1000000 --consoles 0 --commits 5000000 --out t"
    })
final class WorkloadCommand implements Callable<Integer> {
  private static final int USUAL_RATE = 30_000;
  private static final int SHORTEST_RUN_SECONDS = 60;
  private static final int REACH_SAMPLE_SECONDS = 20;

  enum Kind {
    FREIGHT,
    GUARDED,
    SOCIAL,
    RETAIL,
    TRANSFERS,
    PAYMENTS,
    ROUTES,
    TRUCKS,
    GENERATED
  }

  @Parameters(
      paramLabel = "KIND",
      description =
          "freight (a control room), guarded (freight with guards by query),"
              + " social (power-law hubs), retail (aggregates), transfers"
              + " (two vertices a commit), payments (keyed parallel edges), routes (cheapest"
              + " paths), trucks (circles and viewports) or generated (a schema,"
              + " queries and writes drawn from --seed).")
  private Kind kind = Kind.FREIGHT;

  @Option(names = "--edges", paramLabel = "N", description = "The graph's size (default: 200000).")
  private long edges = 200_000;

  @Option(names = "--consoles", paramLabel = "N", description = "Groups to watch (default: 400).")
  private int consoles = 400;

  @Option(names = "--commits", paramLabel = "N", description = "Commits to write (default: 60000).")
  private long commits = 60_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "The commits a second that it will run at, so that hot commits come every 10 s (default:"
              + " 30000, or less so that the commits last a minute).")
  private @Nullable Integer rate;

  @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same files.")
  private long seed = 1;

  /**
   * Makes the files about a sixth of the size; its time was not measured by itself. It is off so
   * that any tool can read them. Turn it on for large workloads. See journal/job-and-target.md.
   */
  @Option(names = "--gzip", description = "Compress the files, to about a sixth.")
  private boolean gzip;

  @Option(names = "--out", required = true, paramLabel = "W", description = "The folder to write.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (commits < 0) {
      throw new IllegalArgumentException("--commits is negative: " + commits);
    }
    int perSecond = rate != null ? rate : Math.clamp(commits / SHORTEST_RUN_SECONDS, 1, USUAL_RATE);
    WorkloadSize scale = new WorkloadSize(edges, consoles, perSecond, seed);
    Workload workload =
        switch (kind) {
          case FREIGHT -> new Freight(scale);
          case GUARDED -> Freight.guarded(scale);
          case SOCIAL -> new Social(scale);
          case RETAIL -> new Retail(scale);
          case TRANSFERS -> new Transfers(scale);
          case PAYMENTS -> new Payments(scale);
          case ROUTES -> new Routes(scale);
          case TRUCKS -> new Trucks(scale);
          case GENERATED -> new Generated(scale);
        };
    long bytes = new WorkloadWriter(out, gzip).write(workload, commits);
    System.out.printf(
        "Wrote %,d edges, %,d consoles and %,d commits for %,d commits/s to %s (%,d MB).%n",
        edges, consoles, commits, perSecond, out, Math.ceilDiv(bytes, 1_000_000));
    if (workload instanceof Freight freight) {
      describe(freight, Math.min(commits, (long) REACH_SAMPLE_SECONDS * perSecond));
    } else if (workload instanceof Generated generated) {
      generated.describe().forEach(System.out::println);
    }
    return 0;
  }

  private void describe(Freight freight, long sample) {
    System.out.printf("The graph has %s.%n", freight.census());
    if (consoles == 0 || sample == 0) {
      return;
    }
    Reach reach = freight.reach(sample);
    System.out.printf(
        "Changed groups per commit: %.2f. The median console changes every %.2f s.%n",
        reach.groupsPerCommit(), reach.medianSecondsBetweenChanges());
    if (reach.hotGroups() > 0) {
      System.out.printf(
          "A hot commit changes %,d groups (%.0f%%) through %,d views.%n",
          reach.hotGroups(), 100.0 * reach.hotGroups() / consoles, reach.hotViews());
    }
  }
}
