package dev.abreast.cli;

import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.freight.Freight;
import dev.abreast.bench.workload.freight.Panel;
import dev.abreast.cli.LocalCluster.Layout;
import dev.abreast.client.Client;
import dev.abreast.client.Group;
import dev.abreast.client.GroupState;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Runs a local cluster with freight data and writers, and serves a control room for it.",
    footer = {"  abreast demo", "  abreast demo --port 8400 --rate 2000 --seconds 60"})
final class DemoCommand implements Callable<Integer> {
  private static final int VOTERS = 3;
  private static final int PORTS = VOTERS * LocalCluster.PORTS_PER_NODE + 1;
  private static final int DEFAULT_PORT = 7400;
  private static final int EDGES = 40_000;
  private static final int DESKS = 24;
  private static final int STEPS_PER_SECOND = 50;
  private static final int OPEN_COMMITS = 1000;
  private static final int LINE_SECONDS = 2;

  /** The drivers that all desks share. Other desks have booked two of them already. */
  private static final String RELIEF_DRIVERS =
      """
      CREATE (:Driver {id: 'relief-1', name: 'Relief 1', relief: true})
               <-[:FOR]-(:Shift {desk: 4, start: 8, end: 12}),
             (:Driver {id: 'relief-2', name: 'Relief 2', relief: true})
               <-[:FOR]-(:Shift {desk: 7, start: 14, end: 18}),
             (:Driver {id: 'relief-3', name: 'Relief 3', relief: true})\
      """;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first of 10 ports; the page takes the last (default: the first free from 7400).")
  private @Nullable Integer port;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "300",
      description = "Commits a second (default: ${DEFAULT-VALUE}).")
  private int rate;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Stop after this long (default: run until interrupted).")
  private int seconds = Integer.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Freight freight = new Freight(new WorkloadSize(EDGES, DESKS, rate, 1));
    int first = port != null ? port : Ports.findFree(DEFAULT_PORT, PORTS);
    Layout layout = new Layout(VOTERS, 0, first);
    Ports.requireFree(first, PORTS);
    int pagePort = first + PORTS - 1;
    List<String> origins =
        List.of(
            "--allow-origin",
            "http://127.0.0.1:" + pagePort,
            "--allow-origin",
            "http://localhost:" + pagePort);
    Path folder = Files.createTempDirectory("abreast-demo");
    LocalCluster cluster = new LocalCluster(folder, layout, origins);
    Foreground.closeOnExit(() -> {
      cluster.close();
      delete(folder);
    });
    System.out.println("Starting " + VOTERS + " nodes...");
    cluster.start();
    List<String> urls = cluster.nodes().stream().map(node -> node.url).toList();
    try (Client client = Client.builder(urls).connect()) {
      freight.graph().forEach(commit -> client.commit(commit).join());
      client.commit(Commit.of(new Change.Cypher(new Member(RELIEF_DRIVERS)))).join();
      try (ControlRoom _ = new ControlRoom(pagePort, cluster);
          Group desk =
              client.watch(
                  freight.members(0, List.of(Panel.LOADS, Panel.TRUCKS, Panel.LATE_LOADS)),
                  _ -> {})) {
        System.out.printf(
            """
            Loaded %s.

              Control room:  http://127.0.0.1:%d
              Nodes:         %s

            Writing %,d commits a second, and watching one desk's panels. Ctrl-C stops and deletes it all.
            """,
            freight.census(), pagePort, String.join(",", urls), rate);
        desk.sync().join();
        write(client, freight, desk);
      }
    }
    return Exit.OK;
  }

  /** Depots are left to the visitor, so the commits that open and close them are skipped. */
  private void write(Client client, Freight freight, Group desk) throws InterruptedException {
    Iterator<Step> traffic = freight.commits().filter(step -> !step.hot()).iterator();
    Semaphore open = new Semaphore(OPEN_COMMITS);
    long startNanos = System.nanoTime();
    long sent = 0;
    for (long step = 0; step < (long) seconds * STEPS_PER_SECOND; step++) {
      for (; sent < step * rate / STEPS_PER_SECOND; sent++) {
        if (open.tryAcquire()) {
          var _ = client.commit(traffic.next().commit()).whenComplete((_, _) -> open.release());
        }
      }
      if (step % (LINE_SECONDS * STEPS_PER_SECOND) == 0) {
        desk.state().map(DemoCommand::summary).ifPresent(System.out::println);
      }
      Thread.sleep(
          Duration.ofSeconds(step + 1)
              .dividedBy(STEPS_PER_SECOND)
              .minusNanos(System.nanoTime() - startNanos));
    }
  }

  private static String summary(GroupState state) {
    int onTrucks =
        state.rows(Panel.TRUCKS.memberName()).stream()
            .mapToInt(row -> row.get(2) instanceof List<?> loads ? loads.size() : 0)
            .sum();
    return "revision %,9d  %-5s  loads panel: %2d loads   trucks panel: %2d loads   late panel: %2d"
        .formatted(
            state.revision(),
            state.isLive() ? "live" : "stale",
            state.rows(Panel.LOADS.memberName()).size(),
            onTrucks,
            state.rows(Panel.LATE_LOADS.memberName()).size());
  }

  static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
