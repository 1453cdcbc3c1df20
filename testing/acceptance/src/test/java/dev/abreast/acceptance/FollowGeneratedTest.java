package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** PostgreSQL 18 refuses writes whose replica identity has a column that is not published. */
@EnabledIfEnvironmentVariable(named = "POSTGRES_18_BIN", matches = ".+")
class FollowGeneratedTest extends WithDatabase {
  @Override
  Path programs() {
    return Path.of(System.getenv("POSTGRES_18_BIN"));
  }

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
