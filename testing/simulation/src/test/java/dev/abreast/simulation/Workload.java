package dev.abreast.simulation;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the users do, as the seed decides. They share a few queries, so that groups share views. */
final class Workload {
  private static final int PANELS = 5;

  /** Longer ones would spend most of a run in the oracle, and the tests of views have them. */
  private static final int LONGEST_QUERY = 200;

  private static final String DEGREES =
      "MATCH (a)-[r]->() WITH a, count(r) AS n WHERE n > $least RETURN a.id AS id, n";

  private final Cluster cluster;
  private final Random random;
  private final RandomCommits commits;
  private final List<Member> queries = new ArrayList<>();
  private final List<Change> recent = new ArrayList<>();
  private int gapMillis;
  private boolean writing = true;

  Workload(Cluster cluster, long seed) {
    this.cluster = cluster;
    random = cluster.network.random;
    commits = new RandomCommits(seed);
    Stream.generate(new RandomQueries(seed)::next)
        .filter(member -> member.query().length() < LONGEST_QUERY)
        .limit(6)
        .forEach(queries::add);
    LongStream.range(0, 2).forEach(n -> queries.add(new Member(DEGREES, Map.of("least", n))));
    queries.add(new Member("MATCH (a)-[r]->() RETURN count(r) % 2 AS flipsBack"));
    queries.add(new Member("MATCH (a) WHERE a.t < timestamp() RETURN a.id AS id, a.t AS due"));
    queries.add(new Member("MATCH (a:A {n: $n}) RETURN a.s AS s", Map.of("n", 1L)));
    if (random.nextInt(4) == 0) {
      queries.add(new Member("MATCH (a)-[r]->() RETURN count(r) + timestamp() / 700 AS n"));
    }
    for (int i = random.nextInt(3, 8); i > 0; i--) {
      cluster.connect(random.nextInt(3) == 0 ? List.of(any(cluster.nodes)) : cluster.nodes);
    }
    User first = cluster.users.getFirst();
    var _ = first.commit(first.keyed(commits.population(0)), false);
    follow(any(cluster.users), 0);
    changePace();
    act();
  }

  void stop() {
    gapMillis = 0;
  }

  /** A last commit, whose rows pass their thresholds when nobody writes any more. */
  CompletableFuture<Committed> commitLast() {
    User user = cluster.connect(cluster.nodes);
    return user.commit(user.keyed(commits.population(cluster.nowMillis())), false);
  }

  /** Reads the change feed, and starts afresh whenever it has fallen out of a node's history. */
  private void follow(User user, long after) {
    var _ =
        user.client
            .changes(after, _ -> {})
            .ended()
            .exceptionally(_ -> {
              if (gapMillis > 0) {
                cluster.after(500, () -> follow(user, cluster.revision()));
              }
              return null;
            });
  }

  /** Rushes and lulls, and spells with no writes, in which the cluster must commit by itself. */
  private void changePace() {
    gapMillis = 8 << random.nextInt(5);
    writing = random.nextInt(5) > 0;
    cluster.after(
        random.nextInt(4000),
        () -> {
          if (gapMillis > 0) {
            changePace();
          }
        });
  }

  private void act() {
    if (gapMillis == 0) {
      return;
    }
    cluster.after(random.nextInt(2 * gapMillis), this::act);
    User user = any(cluster.users);
    if (!user.machine.process.isRunning()) {
      return;
    }
    int roll = random.nextInt(100);
    if (roll < 65) {
      write(user);
    } else if (roll < 75) {
      read(user);
    } else if (user.groups.isEmpty() || (roll < 78 && user.groups.size() < 3)) {
      user.watch(Stream.generate(() -> any(queries)).limit(random.nextInt(1, PANELS)).toList());
    } else {
      use(any(user.groups));
    }
  }

  private void write(User user) {
    for (int i = random.nextInt(10) == 0 ? 6 : 1; writing && i > 0; i--) {
      Commit body = random.nextInt(3) == 0 ? Statements.addTo(nextBody(), random) : nextBody();
      long deadline =
          random.nextInt(20) == 0 ? cluster.nowMillis() + random.nextInt(500) : Commit.NO_DEADLINE;
      Commit commit = user.keyed(new Commit(body.guards(), body.changes(), null, deadline));
      CompletableFuture<Committed> answer = user.commit(commit, false);
      if (random.nextInt(20) == 0) {
        var _ = answer.thenRun(() -> cluster.after(random.nextInt(3000), () -> repeat(commit)));
      }
    }
  }

  /** Often on the things that the last few commits changed, which may share its block. */
  private Commit nextBody() {
    Commit body = commits.next(cluster.model.newest());
    recent.addAll(body.changes());
    recent.subList(0, Math.max(0, recent.size() - 6)).clear();
    if (recent.isEmpty() || random.nextInt(4) > 0) {
      return body;
    }
    List<Change> again =
        Stream.generate(() -> againOrUndone(any(recent))).limit(random.nextInt(1, 6)).toList();
    return new Commit(body.guards(), again);
  }

  private Change againOrUndone(Change change) {
    return switch (change) {
      case Change.Link(EdgeId it, _) when random.nextBoolean() ->
          new Change.Unlink(new EdgePattern(it.from(), it.type(), it.to(), it.key()));
      case Change.Put put when random.nextInt(8) == 0 -> new Change.Delete(put.vertex());
      default -> change;
    };
  }

  private void repeat(Commit commit) {
    if (gapMillis > 0) {
      var _ = any(cluster.users).commit(commit, true);
    }
  }

  private void read(User user) {
    Freshness freshness =
        switch (random.nextInt(3)) {
          case 0 -> new Freshness.Latest();
          case 1 -> new Freshness.AtLeast(recentRevision());
          default -> new Freshness.Exactly(recentRevision());
        };
    var members = new TreeMap<>(Map.of("a", any(queries), "b", any(queries)));
    var _ = user.read(members, freshness);
  }

  private void use(Watched group) {
    String panel = group.panel(random.nextInt(PANELS));
    switch (random.nextInt(16)) {
      case 0 -> group.close();
      case 1 -> group.modifyWrongly();
      case 2, 3 -> group.modify(Map.of(panel, any(queries)), List.of());
      case 4 -> {
        List<String> drop =
            group.droppable().stream()
                .filter(it -> !it.equals(panel) && random.nextBoolean())
                .toList();
        group.modify(Map.of(panel, any(queries)), drop);
      }
      default -> group.sync(recentRevision());
    }
  }

  /** Mostly one that exists, but perhaps long gone from history, or still to come. */
  private long recentRevision() {
    return Math.max(0, cluster.revision() + 2 - random.nextInt(1 << random.nextInt(1, 9)));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
