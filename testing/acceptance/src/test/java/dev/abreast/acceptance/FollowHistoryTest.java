package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The follower goes on only in the history that the graph has. */
class FollowHistoryTest extends WithDatabase {
  private static final String ORDERS = "MATCH (o:orders) RETURN count(o)";

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute("CREATE TABLE orders (id int PRIMARY KEY)");
  }

  @Test
  void aLogThatForkedIsRefusedHoweverLongItHasGrown() throws Exception {
    followTo("[[0]]");
    database.backUp();
    add(1, 5);
    followTo("[[5]]");

    database.restore();
    add(100, 5000);

    expectStop(follow(), "lost transactions");
    assertThat(rows(ORDERS).toString()).isEqualTo("[[5]]");
    followTo("[[4901]]", "--recopy");
    add(1, 1);
    followTo("[[4902]]");
  }

  @Test
  void soIsOneThatHasTheSlotOfAnEarlierCopyOrChangesOnlyOtherTables() throws Exception {
    followTo("[[0]]");
    database.backUp();
    for (Object[] options : new Object[][] {{}, {"--recopy"}}) {
      add(1, 5);
      followTo("[[5]]", options);
      database.restore();
      database.execute("CREATE TABLE other AS SELECT generate_series(1, 50000)");
      expectStop(follow(), "lost transactions");
      database.restore();
    }
  }

  @Test
  void aBookmarkWithNoProofIsFollowedOn() throws Exception {
    followTo("[[0]]");
    add(1, 5);
    Program follower = follow();
    awaitRows(follower, ORDERS, "[[5]]");
    endAsAnEarlierRelease(follower, "proof");
    add(6, 6);
    followTo("[[6]]");
  }

  @Test
  void aMessageOutsideATransactionHoldsNothingBack() throws Exception {
    followTo("[[0]]");
    add(1, 1);
    database.execute("SELECT pg_logical_emit_message(false, 'other', 'beat')");
    database.execute("CREATE TABLE flushes ()");
    followTo("[[1]]");
  }

  @Test
  void aMigrationInACloneWithTheSlotLeavesNoStopForTheRealDatabase() throws Exception {
    followTo("[[0]]");
    database.backUp();
    add(1, 5);
    followTo("[[5]]");
    database.restore();
    add(100, 5000);
    database.execute("ALTER TABLE orders RENAME id TO number");
    expectStop(follow(), "has been dropped or changed");
    assertThat(job().orElseThrow().state()).doesNotContainKey("stop");
  }

  private void add(int first, int last) throws Exception {
    database.execute("INSERT INTO orders SELECT generate_series(%d, %d)".formatted(first, last));
  }

  private void followTo(String count, Object... options) throws Exception {
    Program follower = follow(options).awaitOutput("Following");
    awaitRows(follower, ORDERS, count);
    follower.process().destroyForcibly().waitFor();
  }
}
