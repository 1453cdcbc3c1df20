package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.abreast.client.ClientBuilder;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.oracle.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Where many consoles settle, and what happens when there are too many. */
@ParameterizedClass
@MethodSource("seeds")
final class CrowdsTest {
  @AutoClose private final ScriptedCluster script;
  private final Cluster cluster;

  CrowdsTest(long seed) {
    // Each advance is a task for the workers, whose time a test can set.
    var pacing = new LiveOptions.Pacing(1, 1 << 20, 1_000, 1, 1_000);
    script =
        new ScriptedCluster(
            Settings.plain(1, 2).withPacing(pacing).withHistoryMillis(60_000), seed);
    cluster = script.cluster;
  }

  static LongStream seeds() {
    return Seeds.of(2);
  }

  @Test
  void consolesThatKnowOneNodeSpreadByCores() {
    List<User> crowd = join(1000, client -> client);
    for (SimulatedNode node : cluster.nodes) {
      assertThat(crowd.stream().map(script::nodeOf).filter(node::equals).count())
          .isCloseTo(200L * node.cores(), withinPercentage(20));
    }
  }

  @Test
  void consolesReturnToARestartedNodeOneByOneAndThenStay() {
    List<Watched> groups = watch(250);
    script.restart(2);
    script.await(() -> groups.stream().allMatch(group -> group.isLiveAt(0)));
    for (long end = cluster.nowMillis() + 45_000; cluster.nowMillis() < end; cluster.run(100)) {
      assertThat(groups).filteredOn(group -> !group.isLiveAt(0)).hasSizeLessThan(10);
    }
    assertThat(script.node(2).sockets).hasSizeBetween(75, 110);
    var sockets = List.copyOf(script.node(2).sockets);
    cluster.run(30_000);
    assertThat(script.node(2).sockets).isEqualTo(sockets);
  }

  @Test
  void consolesOfOneKeyMeetAndMeetAgainWhenTheirNodeDies() {
    List<List<User>> teams =
        LongStream.range(0, 20)
            .mapToObj(team -> join(4, client -> client.near("team " + team)))
            .toList();
    assertThat(teams.stream().map(this::onlyNodeOf)).contains(script.node(1), script.node(2));
    script.node(2).kill();
    cluster.run(5_000);
    assertThat(teams.stream().map(this::onlyNodeOf)).doesNotContain(script.node(2));
  }

  @Test
  void tooManyConsolesAreShedUntilTheFirstAreFreshAndAllReturnWhenTheLoadDrops() {
    script.commit("{'put':['Clock',0],'set':{'n':0}}");
    List<Watched> first = watch(150);
    List<Watched> rest = watch(1000);
    cluster.nodes.forEach(node -> node.workers.taskNanos = MILLISECONDS.toNanos(4));
    tick(30);
    long revision = cluster.revision();
    tick(2);
    assertThat(first).allMatch(group -> group.shown().revision() >= revision);
    assertThat(rest)
        .filteredOn(group -> group.shown().revision() < revision)
        .hasSizeGreaterThan(200)
        .noneMatch(group -> group.shown().isLive());

    cluster.nodes.forEach(node -> node.workers.taskNanos = Pool.USUAL_TASK_NANOS);
    tick(5);
    assertThat(first).allMatch(group -> group.isLiveAt(revision));
    assertThat(rest).allMatch(group -> group.isLiveAt(revision));
  }

  /** Changes every view four times a second. */
  private void tick(int seconds) {
    for (long end = cluster.nowMillis() + 1000L * seconds;
        cluster.nowMillis() < end;
        cluster.run(250)) {
      script.commit("{'put':['Clock',0],'add':{'n':1}}");
    }
  }

  private List<Watched> watch(int count) {
    List<Watched> groups =
        join(count, client -> client).stream()
            .map(user ->
                user.watch(
                    List.of(
                        new Member(
                            "MATCH (c:Clock {id: 0}) RETURN c.n + " + user.number + " AS n"))))
            .toList();
    script.await(() -> groups.stream().allMatch(group -> group.isLiveAt(0)));
    return groups;
  }

  private List<User> join(int count, UnaryOperator<ClientBuilder> settings) {
    script.await(() ->
        cluster.nodes.stream()
            .allMatch(node -> node.feed.hints(cluster.network.random).size() == 2));
    List<User> users = new ArrayList<>();
    for (; users.size() < count; cluster.run(10)) {
      users.add(cluster.connect(List.of(script.node(0)), settings));
    }
    script.await(() -> users.stream().allMatch(user -> user.client.node().isPresent()));
    return users;
  }

  private SimulatedNode onlyNodeOf(List<User> team) {
    assertThat(team.stream().map(script::nodeOf).distinct()).hasSize(1);
    return script.nodeOf(team.getFirst());
  }
}
