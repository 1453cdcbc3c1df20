package dev.abreast.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.protocol.RequestJson;
import dev.abreast.replication.feed.SimNetwork;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster that a test directs. Every promise is checked throughout. */
final class ScriptedCluster implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 20_000;

  final Cluster cluster;
  private final User writer;

  /** Starts the cluster, with a writer on the first voter. */
  ScriptedCluster(Settings settings) {
    this(settings, 1);
  }

  ScriptedCluster(Settings settings, long seed) {
    cluster = new Cluster(new SimNetwork(seed), settings);
    awaitReady();
    writer = connect(0);
  }

  SimulatedNode node(int number) {
    return cluster.nodes.get(number);
  }

  SimulatedNode nodeOf(User user) {
    String url = user.client.node().orElseThrow().toString();
    return cluster.nodes.stream().filter(node -> node.url().equals(url)).findFirst().orElseThrow();
  }

  /** A client that knows the nodes with these numbers. */
  User connect(int... numbers) {
    return cluster.connect(IntStream.of(numbers).mapToObj(this::node).toList());
  }

  /** A group that has had its first snapshot. */
  Watched watch(User user, String... queries) {
    Watched group = user.watch(Stream.of(queries).map(Member::new).toList());
    await(() -> group.isLiveAt(0));
    return group;
  }

  /** Commits changes written as JSON with single quotes, and returns the revision. */
  long commit(String... changes) {
    byte[] json =
        ("{\"do\":[" + String.join(",", changes) + "]}").replace('\'', '"').getBytes(UTF_8);
    Commit commit = RequestJson.decodeCommit(json, 0, json.length, Cluster.ID);
    CompletableFuture<Committed> answer = writer.commit(writer.keyed(commit), false);
    await(answer::isDone);
    return answer.join().revision();
  }

  /** Makes ten commits a second that concern no group. */
  void commitElsewhereFor(long millis) {
    for (long end = cluster.nowMillis() + millis; cluster.nowMillis() < end; cluster.run(90)) {
      commit("{'put':['Elsewhere',0],'add':{'n':1}}");
    }
  }

  /** The rows of a group's first member, once it is live at the newest revision. */
  String rows(Watched group) {
    long revision = cluster.revision();
    group.sync(revision);
    await(() -> group.isLiveAt(revision));
    return group.shown().rows(group.panel(0)).toString();
  }

  /** Kills a node, and starts it again on its disk. */
  void restart(int number) {
    cluster.restart(node(number), node(number).kill());
    awaitReady();
  }

  void await(BooleanSupplier condition) {
    assertThat(cluster.runUntil(condition, TIMEOUT_MILLIS)).as("the awaited came").isTrue();
  }

  private void awaitReady() {
    await(() -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
  }

  @Override
  public void close() {
    cluster.close();
    assertThat(cluster.verdict.breaches().values()).isEmpty();
  }
}
