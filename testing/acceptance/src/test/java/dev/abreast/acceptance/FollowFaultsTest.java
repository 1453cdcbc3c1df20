package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Group;
import dev.abreast.model.Member;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A console sees only states that PostgreSQL had, whatever is killed. */
class FollowFaultsTest extends WithDatabase {
  /** Each transaction notes in {@code sums} what the other tables come to after it. */
  private static final String BANK =
      """
      CREATE TABLE owners (id int PRIMARY KEY);
      CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner_id int REFERENCES owners, pad text);
      CREATE TABLE sums (id int PRIMARY KEY, step int, accounts int8, weight int8);
      INSERT INTO owners SELECT generate_series(1, 10);
      INSERT INTO sums VALUES (1, 0, 0, 0);
      CREATE PROCEDURE note() LANGUAGE sql AS $$
        UPDATE sums SET (step, accounts, weight) =
          (SELECT step + 1, count(*), coalesce(sum(id::int8 * balance * owner_id), 0) FROM accounts) $$;
      CREATE PROCEDURE churn(first int, last int) LANGUAGE sql AS $$
        INSERT INTO accounts SELECT n, 1, 1, repeat('p', 100) FROM generate_series(first, last) n
        ON CONFLICT (id) DO UPDATE SET balance = random() * 1000, owner_id = 1 + random() * 9;
        DELETE FROM accounts WHERE id = first + 1;
        CALL note() $$;
      """;

  private static final Map<String, Member> PANELS =
      Map.of(
          "noted",
          new Member("MATCH (s:sums) RETURN s.step, s.accounts, s.weight"),
          "found",
          new Member(
              "MATCH (a:accounts)-[:OWNER]->(o:owners) RETURN count(a), sum(a.id * a.balance * o.id)"));

  private final List<String> falseStates = new CopyOnWriteArrayList<>();
  private final List<Long> steps = new CopyOnWriteArrayList<>();

  @Test
  void smallTransactionsApplyWholeAndInOrder() throws Exception {
    database.execute(BANK + "CALL churn(1, 200)");
    Program cluster = shell.cluster(port);
    Group console = watch();
    AtomicBoolean isOver = new AtomicBoolean();
    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; !isOver.get(); i++) {
                try {
                  database.execute("CALL churn(%d, %d)".formatted(i % 200, i % 200 + 5));
                } catch (SQLException e) {
                  assertThat(e.getSQLState()).matches("(08|57P).*");
                }
              }
            },
            Thread::startVirtualThread);
    try {
      Program follower = follow();
      awaitProgress(follower);
      Program standby = follow().awaitOutput("another follower");
      follower.process().destroyForcibly();
      awaitProgress(standby.awaitOutput("Following"));

      database.crash();
      database.start();
      awaitProgress(standby.awaitOutput("Waiting, since PostgreSQL"));

      kill(cluster);
      shell.cluster(port);
      awaitProgress(standby);
      isOver.set(true);
      writes.join();
      awaitLastStep(standby, console);
    } finally {
      isOver.set(true);
    }
  }

  @Test
  void theCopyAndLargeTransactionsApplyAtOneRevision() throws Exception {
    database.execute(BANK + "CALL churn(1, 60000)");
    Program cluster = shell.cluster(port);
    Group console = watch();
    console.sync(0).join();
    Program follower = follow();
    // The first revision claims the slot, and each part then takes one.
    awaitRevision(3, follower);
    follower.process().destroyForcibly().waitFor();
    follower = follow();
    awaitLastStep(follower, console);

    long before = revision();
    database.execute("CALL churn(10000, 90000)");
    awaitRevision(before + 2, follower);
    kill(cluster);
    shell.cluster(port);
    awaitLastStep(follower, console);

    database.execute("TRUNCATE accounts; CALL churn(1, 10)");
    awaitLastStep(follower, console);
    assertThat(steps.stream().distinct()).containsExactly(0L, 1L, 2L, 3L);
  }

  private void awaitRevision(long least, Program follower) throws Exception {
    Shell.await(() -> revision() >= least || !follower.process().isAlive());
  }

  private Group watch() {
    return client.watch(
        PANELS,
        state -> {
          List<List<Object>> noted = state.rows("noted");
          List<Object> expected =
              noted.isEmpty() ? List.of(0L, 0L) : noted.getFirst().subList(1, 3);
          if (!state.rows("found").equals(List.of(expected))) {
            falseStates.add(state.toString());
          }
          steps.add(noted.isEmpty() ? 0L : (Long) noted.getFirst().getFirst());
        });
  }

  private static void kill(Program cluster) {
    List<ProcessHandle> all = new ArrayList<>(List.of(cluster.process().toHandle()));
    all.addAll(cluster.process().descendants().toList());
    all.forEach(ProcessHandle::destroyForcibly);
    all.forEach(process -> process.onExit().join());
  }

  private void awaitProgress(Program follower) throws Exception {
    int seen = steps.size();
    Shell.await(() -> steps.size() > seen + 20 || !follower.process().isAlive());
    assertThat(follower.process().isAlive()).as(follower.err()).isTrue();
  }

  private void awaitLastStep(Program follower, Group console) throws Exception {
    String last = database.value("SELECT step FROM sums");
    awaitRows(follower, "MATCH (s:sums) RETURN s.step", "[[" + last + "]]");
    console.sync(revision()).join();
    assertThat(falseStates).isEmpty();
    assertThat(steps).isSorted().endsWith(Long.valueOf(last));
  }
}
