package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** What only newer versions of PostgreSQL have. */
@EnabledIfEnvironmentVariable(named = "POSTGRES_18_BIN", matches = ".+")
class FollowGeneratedTest extends WithDatabase {
  @Override
  Path programs() {
    return Path.of(System.getenv("POSTGRES_18_BIN"));
  }

  @Test
  void noTimeoutOfTransactionsEndsTheCopy() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)");
    database.execute("ALTER ROLE app SET transaction_timeout = '2s'");
    try (DatabaseLink link = new DatabaseLink(database, port + 18, "FROM ONLY public.notes")) {
      Program follower = shell.abreast("follow", link.url, url);
      link.awaitStall();
      Thread.sleep(3000);
      link.resume();
      awaitRows(follower, "MATCH (n:notes) RETURN n.id", "[[1]]");
      assertThat(follower.err()).doesNotContain("Waiting");
    }
  }

  @Test
  void aLargeTransactionWithASavepointMayBeRolledBack() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    database.execute(
        "CREATE TABLE notes (id int PRIMARY KEY); ALTER ROLE app SET logical_decoding_work_mem = '64kB'");
    follow().awaitOutput("Following").process().destroyForcibly().waitFor();
    database.execute(
        """
        BEGIN; SAVEPOINT s; INSERT INTO notes VALUES (0); RELEASE s;
        INSERT INTO notes SELECT generate_series(1, 3000); ROLLBACK\
        """);
    database.execute("INSERT INTO notes VALUES (7)");
    awaitRows(follow(), "MATCH (n:notes) RETURN n.id", "[[7]]");
  }

  /** PostgreSQL 18 refuses writes whose replica identity has a column that is not published. */
  @Test
  void theApplicationGoesOnWritingTablesWithGeneratedColumns() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    for (String kind : new String[] {"stored", "virtual"}) {
      database.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) %1$s);
          ALTER TABLE %1$s REPLICA IDENTITY FULL; INSERT INTO %1$s VALUES (1, 1)\
          """
              .formatted(kind));
    }
    Program follower = follow().awaitOutput("Following");

    database.execute("UPDATE stored SET n = 2; UPDATE virtual SET n = 2");

    awaitRows(follower, "MATCH (s:stored) RETURN s.n", "[[2]]");
    assertThat(follower.err()).contains("Left out: public.virtual");
  }
}
