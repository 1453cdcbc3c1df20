package dev.abreast.faults.cluster;

import static dev.abreast.cli.NodeProcess.kill;

import dev.abreast.faults.load.Await;
import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The nodes of a run, and the network between them. */
public final class Cluster implements AutoCloseable {
  private static final Duration RECOVERY = Duration.ofMinutes(2);
  private static final Duration TAKEOVER = Duration.ofSeconds(30);

  final List<TestedNode> nodes = new ArrayList<>();
  final Network network;
  final Consumer<String> onFailure;

  private final Path launcher;
  private final Thread reaper = new Thread(this::endNodes);
  private volatile int fewestVoters;

  /**
   * Plans the nodes, with their data and logs in {@code folder}.
   *
   * @param onFailure hears, on any thread, of a node that exits by itself or never becomes ready
   */
  public Cluster(Path folder, ClusterOptions options, Consumer<String> onFailure)
      throws IOException, InterruptedException {
    this.onFailure = onFailure;
    launcher = options.launcher();
    fewestVoters = options.voters();
    network = new Network(options);
    for (int number = 0; number < options.size(); number++) {
      nodes.add(new TestedNode(number, folder, options, onFailure));
    }
    publishAddresses();
    nodes.forEach(node -> node.listVoters(voters()));
    Runtime.getRuntime().addShutdownHook(reaper);
    if (options.hasVolumes()) {
      for (TestedNode node : nodes) {
        node.volume.mount();
      }
    }
  }

  /** Brings what each node finds when it looks its peers up into line with the network. */
  void publishAddresses() throws IOException {
    for (TestedNode node : nodes) {
      node.resolvePeersTo(network.address(node.number));
    }
  }

  public List<String> urls() {
    return nodes.stream().map(node -> node.url).toList();
  }

  /** Each node's resident memory. Any thread may ask. */
  public List<Long> residentMib() {
    return nodes.stream().map(TestedNode::residentMib).toList();
  }

  /** A number from the first node's status, or 0 if it gives none. */
  public long figure(String field) {
    return nodes.getFirst().figure(field);
  }

  /** Heals the network, starts each node that is down, and says whether all became ready. */
  public boolean recover() throws IOException, InterruptedException {
    network.heal();
    for (TestedNode node : nodes) {
      node.start();
    }
    return awaitReady(nodes);
  }

  /** Says whether these nodes became ready in time. One that did not is a failure. */
  boolean awaitReady(List<TestedNode> expected) throws InterruptedException {
    if (Await.until(RECOVERY, () -> expected.stream().allMatch(TestedNode::isReady))) {
      return true;
    }
    for (TestedNode node : expected) {
      if (!node.isReady()) {
        onFailure.accept(node + " is not ready after two minutes: " + node.status());
      }
    }
    return false;
  }

  /**
   * Waits until another voter leads, and all the other nodes are ready and apply new commits. It is
   * a failure if they don't.
   */
  void awaitTakeover(TestedNode stricken) throws InterruptedException {
    List<TestedNode> others = except(nodes, List.of(stricken));
    if (!Await.until(TAKEOVER, () -> others.stream().anyMatch(TestedNode::leads))) {
      onFailure.accept("no voter took over from " + stricken + " in 30 s");
      return;
    }
    long before = others.stream().mapToLong(node -> node.figure("revision")).max().orElseThrow();
    for (TestedNode node : others) {
      if (!Await.until(RECOVERY, () -> node.isReady() && node.figure("revision") > before)) {
        onFailure.accept(node + " does not go on without " + stricken + ": " + node.status());
      }
    }
  }

  static List<TestedNode> except(List<TestedNode> nodes, List<TestedNode> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }

  List<TestedNode> replicas() {
    return except(nodes, voters());
  }

  List<TestedNode> voters() {
    return nodes.stream().filter(node -> node.votes).toList();
  }

  /** The fewest that the cluster has had. */
  int fewestVoters() {
    return fewestVoters;
  }

  TestedNode leader() throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 300; attempt++) {
      Optional<TestedNode> leader = voters().stream().filter(TestedNode::leads).findFirst();
      if (leader.isPresent()) {
        return leader.get();
      }
      Thread.sleep(100);
    }
    throw new IOException("no voter has led for 30 s");
  }

  /** Runs {@code abreast voters add} or {@code remove} through the other nodes. */
  void runVoters(TestedNode voter, boolean joins) throws IOException, InterruptedException {
    Await.until(Duration.ofMinutes(1), () -> !voter.status().isEmpty());
    var others = new ArrayList<>(urls());
    others.remove(voter.url);
    String url = "--url=" + String.join(",", others);
    String action = joins ? "add" : "remove";
    if (!joins) {
      fewestVoters = Math.min(fewestVoters, voters().size() - 1);
    }
    SystemCommand.run(launcher.toString(), "voters", action, voter.address, url, "--timeout=60");
  }

  /** Says that a voter which a standby has replaced will not start as one again. */
  void removeReplaced(TestedNode replaced) throws IOException, InterruptedException {
    String url = "--url=" + leader().url;
    SystemCommand.run(
        launcher.toString(), "voters", "remove", replaced.address, url, "--timeout=60");
  }

  void writeOff(List<TestedNode> gone, TestedNode via) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(launcher.toString(), "voters", "write-off"));
    gone.forEach(voter -> command.add(voter.address));
    command.addAll(List.of("--url=" + via.url, "--timeout=120"));
    SystemCommand.run(command.toArray(String[]::new));
  }

  void define(Map<String, ?> definitions) throws IOException, InterruptedException {
    Path file = Files.write(Files.createTempFile("names", ".json"), ValueJson.encode(definitions));
    try {
      String url = "--url=" + String.join(",", urls());
      SystemCommand.run(launcher.toString(), "define", file.toString(), url);
    } finally {
      Files.delete(file);
    }
  }

  /** As an operator would among faults: after a failure, it looks at the voters and tries again. */
  void changeVoters(TestedNode voter, boolean joins) throws IOException, InterruptedException {
    List<TestedNode> staying = except(voters(), List.of(voter));
    for (int attempt = 1; ; attempt++) {
      try {
        runVoters(voter, joins);
        return;
      } catch (IOException failed) {
        System.out.println(failed.getMessage());
        if (attempt == 5 || !awaitReady(staying)) {
          throw failed;
        }
        if (staying.stream()
            .allMatch(it ->
                it.status().get("voters") instanceof List<?> named
                    && named.contains(voter.address) == joins)) {
          return;
        }
      }
    }
  }

  /** A process that hangs on a frozen volume can't die, so each is thawed first. */
  private void endNodes() {
    for (TestedNode node : nodes) {
      try {
        node.volume.thaw();
        kill(List.of(node));
        node.volume.unmount();
      } catch (IOException | InterruptedException failed) {
        System.out.println("cannot release " + node.volume.root + ": " + failed);
      }
    }
  }

  @Override
  public void close() throws IOException {
    endNodes();
    network.close();
    Runtime.getRuntime().removeShutdownHook(reaper);
  }
}
