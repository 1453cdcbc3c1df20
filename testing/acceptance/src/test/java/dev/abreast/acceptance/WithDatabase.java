package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.JobJson;
import dev.abreast.transfer.JobRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a PostgreSQL database to follow, and a client of a cluster that it starts. */
abstract class WithDatabase extends InShell {
  Database database;
  Client client;

  @BeforeEach
  void startDatabase() throws Exception {
    database = new Database(shell, port + 19, programs());
    client =
        Client.builder(List.of("http://127.0.0.1:" + port))
            .timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS))
            .connect();
  }

  Path programs() throws IOException {
    return Database.installed();
  }

  @AfterEach
  void stopDatabase() throws Exception {
    client.close();
    database.crash();
  }

  Shell.Program follow(Object... options) throws IOException {
    List<Object> command = new ArrayList<>(List.of("follow", database.url, url));
    command.addAll(List.of(options));
    return shell.abreast(command.toArray());
  }

  static void expectStop(Shell.Program follower, String cause) throws Exception {
    assertThat(follower.exitCode()).isIn(1, 2);
    assertThat(follower.err()).contains(cause).doesNotContain("\tat ");
  }

  void signal(String name, Shell.Program program) throws Exception {
    shell.start("bash", "-c", "kill -" + name + " " + program.process().pid()).result();
  }

  /** The job of the follower with the default name. */
  Optional<Job> job() {
    return JobRecords.readAll(client).stream()
        .filter(job -> job.name().equals("follow-abreast"))
        .findAny();
  }

  /** Ends a follower, and moves its job into its vertex, where releases before 0.10.0 keep it. */
  void endAsAnEarlierRelease(Program follower, String... without) throws InterruptedException {
    follower.process().destroyForcibly().waitFor();
    // A new token refuses what it still has in flight.
    JobStep take = new JobStep.Edit("follow-abreast", "test", null, Map.of());
    client.commit(Commit.of().withJobSteps(List.of(take))).join();
    Job job = job().orElseThrow();
    Map<String, Object> properties = JobJson.valuesOf(job);
    properties.put("lsn", job.position() < 0 ? -77 : job.position());
    properties.keySet().removeAll(List.of("own_vertices", "may_truncate", "unmarked"));
    List.of(without).forEach(properties::remove);
    var put =
        new Change.Put(
            new VertexId("AbreastFollower", "abreast"),
            new Update(properties, Map.of(), true, false));
    client.commit(Commit.of(put).withJobSteps(List.of(new JobStep.End(job.name())))).join();
  }

  void write(String statement) {
    client.commit(new CommitBuilder().cypher(statement, Map.of()).build()).join();
  }

  long revision() {
    return client.query(Map.of()).join().revision();
  }

  List<List<Object>> rows(String query) {
    return client.query(Map.of("rows", new Member(query))).join().rows("rows");
  }

  /** Waits until a query's rows print like this. */
  void awaitRows(Shell.Program follower, String query, String expected) throws Exception {
    Shell.await(() -> !follower.process().isAlive() || rows(query).toString().equals(expected));
    assertThat(rows(query).toString()).as(follower.err()).isEqualTo(expected);
  }
}
