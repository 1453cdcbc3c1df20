package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.clock.SettableClock;
import dev.abreast.replication.peer.Address;
import dev.abreast.server.Capacity;
import dev.abreast.server.Node;
import dev.abreast.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "sandbox",
    description = {
      "Runs an empty node for your own tests, and prints its URL once it is ready.",
      "Its clock stands still until POST /v1/clock sets it. On SIGTERM its data is deleted."
    },
    footer = "  abreast sandbox --time 2030-01-01T00:00:00Z")
final class SandboxCommand implements Callable<Integer> {
  private static final int PORTS = 3;
  private static final int MOST_GROUPS = 100_000;

  /** Below the ports that Linux gives to outgoing connections. */
  private static final int FIRST_PORT = 20_000;

  private static final int LAST_PORT = 32_000;

  @Option(
      names = "--time",
      paramLabel = "INSTANT",
      description = "Where the clock starts, such as 2030-01-01T00:00:00Z (default: now).")
  private Instant time = Instant.now();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of three ports (default: free ones).")
  private @Nullable Integer port;

  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      description = "A web page, such as http://localhost:8000, that may connect.")
  private Set<String> allowedOrigins = new HashSet<>();

  private @Nullable Node node;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (time.isBefore(Instant.EPOCH)) {
      throw new IllegalArgumentException("--time must be in 1970 or later, not " + time);
    }
    // Drawn at random, so that sandboxes which start together don't find the same ones.
    int from = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT);
    var address = new Address("127.0.0.1", port != null ? port : Ports.findFree(from, PORTS));
    NodeConfig config = start(address);
    try (Client client = Client.connect(config.clientUrl())) {
      client.query(Map.of()).join();
    }
    System.out.println(config.clientUrl());
    return Foreground.await();
  }

  private synchronized NodeConfig start(Address address) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(NodeCommand::halt);
    Path folder = Files.createTempDirectory("abreast-sandbox");
    Foreground.closeOnExit(() -> stop(folder));
    long historyBytes = Capacity.defaultHistoryBytes();
    long capacityBytes = Capacity.defaultBytes(historyBytes);
    var config =
        new NodeConfig(
            "sandbox",
            folder,
            address,
            address,
            null,
            List.of(address),
            List.of(),
            NodeConfig.Security.open(allowedOrigins),
            MOST_GROUPS,
            new GraphOptions(GraphOptions.DEFAULT.historyMillis(), historyBytes, capacityBytes));
    node = new Node(config, new SettableClock(time.toEpochMilli()));
    return config;
  }

  private synchronized void stop(Path folder) throws IOException {
    if (node != null) {
      node.close();
    }
    DemoCommand.delete(folder);
  }
}
