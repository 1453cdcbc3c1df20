package dev.abreast.cli;

import static java.util.stream.Collectors.joining;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.abreast.bench.consoles.ConsoleHost;
import dev.abreast.bench.consoles.Enforcement;
import dev.abreast.bench.consoles.Habits;
import dev.abreast.bench.consoles.HostOptions;
import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.net.Target;
import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.server.access.Role;
import dev.abreast.server.access.Secret;
import dev.abreast.server.access.Tokens;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that a run's coordinator and its console hosts have in common. */
final class BenchOptions {
  private static final int MOST_SOCKETS = 19_000;
  private static final int SPARE_FILES = 300;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--workload", paramLabel = "W", description = "The workload folder.")
  private @Nullable Path workload;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that read sockets, in each process (default: 1 for 4 cores, up to 4).")
  private int threads = defaultThreads();

  @Option(
      names = "--connecting",
      paramLabel = "N",
      description = "Consoles that wait for their first snapshot at once (default: 256).")
  private int connecting = 256;

  @Option(
      names = "--late",
      paramLabel = "N",
      description = "Consoles that join under load, ten a second from each process (default: 0).")
  private int late;

  @Option(
      names = "--checks",
      paramLabel = "N",
      description = "Pushes a second to compare with reads, at most (default: 30).")
  private double checks = 30;

  @Option(
      names = "--by-name",
      paramLabel = "SECRET_FILE",
      description =
          "Define the queries, and give each console a token of its own, with its parameters as claims. It needs an admin token.")
  private @Nullable Path secretFile;

  @Option(
      names = "--policies",
      paramLabel = "FILE",
      description =
          "With --by-name, put the consoles under the policies in this file. $auth.p_me there is a console's parameter $me.")
  private @Nullable Path policies;

  @Option(
      names = "--sees-all",
      description = "With --policies, send the same but apply none, to show what they cost.")
  private boolean seesAll;

  /**
   * Lets a few addresses do for a large cluster; the gain was not measured. It is off so that each
   * node's share of consoles is the same in every run. Turn it on to measure the libraries' own
   * spreading. See journal/switches.md.
   */
  @Option(
      names = "--follow-hints",
      description =
          "Spread consoles over the nodes that --url's tell of, as the client libraries do.")
  private boolean followsHints;

  @Option(
      names = "--time-one-in",
      paramLabel = "N",
      description = "Time the pushes of only one console in N. All are still checked (default: 1).")
  private int timeOneIn = 1;

  @Option(
      names = "--change-panels",
      paramLabel = "N",
      description = "Panels a second that change their parameters (default: 0).")
  private double changes;

  @Option(
      names = "--replace",
      paramLabel = "N",
      description = "Consoles a second that leave, each for a new one (default: 0).")
  private double replacements;

  @Option(
      names = "--idle",
      paramLabel = "SHARE",
      description =
          "The share of consoles, such as 0.3, that watch nothing that changes (default: 0).")
  private double idleShare;

  @Option(
      names = "--reconnect-at",
      paramLabel = "N",
      description = "So many seconds after the first commit, every console loses its connection.")
  private double reconnectSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--console-url",
      split = ",",
      paramLabel = "URL",
      description = "The nodes for the consoles, if not those of --url.")
  private List<URI> consoleUrls = new ArrayList<>();

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "Cut short connecting, and each stage after the measured time, once it has taken this long (default: wait while it makes progress).")
  private @Nullable Integer patienceSeconds;

  static int defaultThreads() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
  }

  /** How many processes it takes to hold this many sockets. */
  static int processesFor(long sockets) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long each = Math.clamp(system.getMaxFileDescriptorCount() - SPARE_FILES, 1, MOST_SOCKETS);
    return (int) Math.ceilDiv(sockets, each);
  }

  /** Another {@code abreast bench} process on this machine, whose errors show here. */
  static ProcessBuilder process(String subcommand, Object... arguments) {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("abreast.launcher"), "bench", subcommand));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  static InetSocketAddress address(String text) {
    URI uri = URI.create("tcp://" + text);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException(text + " is not an address such as 10.0.0.5:7500");
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  Target target() throws IOException {
    return connection.target();
  }

  Target consoleTarget() throws IOException {
    Target all = target();
    return consoleUrls.isEmpty() ? all : new Target(consoleUrls, all.token(), all.trusted());
  }

  Duration patience() {
    if (patienceSeconds != null && patienceSeconds < 1) {
      throw new IllegalArgumentException("--patience must be positive");
    }
    return patienceSeconds == null ? Clock.FOREVER : Duration.ofSeconds(patienceSeconds);
  }

  WorkloadFolder folder() {
    if (workload == null) {
      throw new IllegalArgumentException("--workload is missing; 'abreast workload' writes one");
    }
    return new WorkloadFolder(workload);
  }

  /** With {@code --by-name}, readies the consoles and the cluster for it. */
  void defineNames(ConsoleHost host) throws IOException, InterruptedException {
    if ((policies != null && secretFile == null) || (seesAll && policies == null)) {
      throw new IllegalArgumentException("--policies needs --by-name, and --sees-all needs both");
    }
    if (secretFile != null) {
      Tokens tokens = new Tokens(Secret.read(secretFile), InstantSource.system());
      var definitions =
          host.useNames(
              (subject, confined, claims) ->
                  tokens.mint(
                      confined ? Role.CONSOLE : Role.READ, subject, Duration.ofDays(1), claims),
              policies == null ? null : Enforcement.read(policies, !seesAll));
      var _ = connection.post(DefineCommand.PATH, DefinitionJson.encode(definitions));
    }
  }

  HostOptions host() {
    return new HostOptions(
        threads,
        connecting,
        late,
        checks,
        followsHints,
        timeOneIn,
        new Habits(changes, replacements, idleShare, reconnectSecond),
        patience());
  }

  /** One of {@code shares} console hosts on this machine, which split these options' amounts. */
  ProcessBuilder hostProcess(int share, int shares, InetSocketAddress coordinator)
      throws IOException {
    Target target = consoleTarget();
    Habits habits = host().habits().part(shares);
    ProcessBuilder process =
        process(
            "consoles",
            "--coordinator=localhost:" + coordinator.getPort(),
            "--share=" + share + "/" + shares,
            "--url=" + target.urls().stream().map(URI::toString).collect(joining(",")),
            "--workload=" + folder().path(),
            "--threads=" + threads,
            "--time-one-in=" + timeOneIn,
            "--connecting=" + Math.ceilDiv(connecting, shares),
            "--late=" + Math.ceilDiv(late, shares),
            "--change-panels=" + habits.changesPerSecond(),
            "--replace=" + habits.replacementsPerSecond(),
            "--idle=" + habits.idleShare(),
            "--reconnect-at=" + reconnectSecond,
            "--checks=" + checks / shares);
    if (patienceSeconds != null) {
      process.command().add("--patience=" + patienceSeconds);
    }
    if (followsHints) {
      process.command().add("--follow-hints");
    }
    if (secretFile != null) {
      process.command().add("--by-name=" + secretFile);
    }
    if (policies != null) {
      process.command().add("--policies=" + policies);
    }
    if (seesAll) {
      process.command().add("--sees-all");
    }
    if (target.trusted() != null) {
      process.command().add("--ca-cert=" + target.trusted());
    }
    if (target.token() != null) {
      process.environment().put("ABREAST_TOKEN", target.token());
    }
    return process;
  }
}
