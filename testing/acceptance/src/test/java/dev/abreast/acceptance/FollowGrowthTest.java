package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import org.junit.jupiter.api.Test;

/** A follower goes on from its bookmark in the cluster that a lone voter has grown into. */
class FollowGrowthTest extends WithDatabase {
  @Test
  void nothingIsCopiedAgainOrSkipped() throws Exception {
    database.execute("CREATE TABLE orders AS SELECT generate_series(1, 5) AS id");
    database.execute("ALTER TABLE orders ADD PRIMARY KEY (id)");
    shell.loneVoter("lone", port).awaitOutput("serves clients");
    Program before = follow().awaitOutput("Following");
    awaitRows(before, "MATCH (o:orders) RETURN count(o)", "[[5]]");

    String voters = String.join(",", at(0), at(1), at(2));
    shell.abreast("grow", "--data", "lone", "--to", "data/voter-1", "--voters", voters).result();
    database.execute("INSERT INTO orders VALUES (6)");
    shell.cluster(port);
    expectStop(before, "wrong_cluster");

    Program after = follow().awaitOutput("Following");
    Shell.await(() ->
        shell
            .abreast("query", url, "MATCH (o:orders) RETURN sum(o.id) * 1000")
            .result()
            .contains("21000"));
    assertThat(before.out() + before.err()).containsIgnoringCase("copied");
    assertThat(after.out() + after.err()).doesNotContainIgnoringCase("copied");
  }
}
