package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.oracle.Seeds;
import dev.abreast.transfer.BulkUpdate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Runs random statements as bulk updates. Each must be refused with nothing changed, or give the
 * graph that its reference gives: one commit, or a statement for each row of a {@code CALL { } IN
 * TRANSACTIONS}.
 */
final class RandomUpdatesTest extends InShell {
  private static final int USUAL_SEEDS = 400;

  /** A vertex, without any id that the cluster has made up for it. */
  private static final String SHOWN =
      "[labels(%1$s), %1$s {.*, id: CASE WHEN %1$s.id STARTS WITH '#' THEN '#' ELSE %1$s.id END}]";

  private enum Verdict {
    REFUSED,
    /** The reference fails, or a row of a call comes to what an earlier one has deleted. */
    NO_REFERENCE,
    PAST_THE_BUDGET,
    RIGHT_WITH_NO_CHANGE,
    RIGHT,
    WRONG
  }

  @AutoClose
  private final Client client =
      Client.builder(List.of(at(0))).timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS)).connect();

  @Test
  void anUpdateDoesWhatItsStatementMeansOrIsRefused() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
    List<String> wrong = new ArrayList<>();
    long[] seeds = Seeds.of(USUAL_SEEDS).toArray();
    for (long seed : seeds) {
      RandomUpdates drawn = new RandomUpdates(seed);
      Verdict verdict = judge(drawn);
      counts.merge(verdict, 1, Integer::sum);
      if (verdict == Verdict.WRONG) {
        wrong.add("seed " + seed + ": " + statement(drawn));
      }
    }
    System.out.println(counts);
    assertThat(wrong).isEmpty();
    if (seeds.length >= USUAL_SEEDS) {
      assertThat(counts.get(Verdict.RIGHT)).as("%s", counts).isGreaterThan(seeds.length / 5);
    }
  }

  private Verdict judge(RandomUpdates drawn) throws IOException {
    reset(drawn);
    List<String> before = graph();
    boolean hasFailed = false;
    try {
      update(statement(drawn), drawn.batchSize);
    } catch (AbreastException e) {
      if (e.getMessage().contains("can't run in batches")) {
        return graph().equals(before) ? Verdict.REFUSED : Verdict.WRONG;
      }
      if (e.code() == ErrorCode.TOO_EXPENSIVE) {
        return Verdict.PAST_THE_BUDGET;
      }
      assertThat(e.code()).as("%s: %s", statement(drawn), e).isEqualTo(ErrorCode.QUERY_FAILED);
      hasFailed = true;
    }
    List<String> after = graph();
    List<List<Object>> rows = drawn.body.isEmpty() ? List.of() : tracedRows(drawn);
    reset(drawn);
    try {
      if (drawn.body.isEmpty()) {
        run(drawn.outer);
      } else {
        List<List<Object>> missed =
            new ArrayList<>(read(drawn.outer + " RETURN " + numbers(drawn)));
        if (!rows.stream().allMatch(missed::remove) || (!hasFailed && !missed.isEmpty())) {
          return Verdict.WRONG;
        }
        // The order of the rows that it never finished is unknown.
        if (hasFailed || !rows.stream().allMatch(row -> runBody(drawn, row))) {
          return Verdict.NO_REFERENCE;
        }
      }
    } catch (CompletionException e) {
      assertThat(((AbreastException) e.getCause()).code())
          .isIn(ErrorCode.QUERY_FAILED, ErrorCode.TOO_EXPENSIVE);
      return Verdict.NO_REFERENCE;
    }
    if (hasFailed || !graph().equals(after)) {
      return Verdict.WRONG;
    }
    return after.equals(before) ? Verdict.RIGHT_WITH_NO_CHANGE : Verdict.RIGHT;
  }

  private void update(String text, int batchSize) throws IOException {
    BulkStatement whole = BulkStatement.parse(text);
    var small =
        new BulkStatement(
            whole.identity(), whole.parameterNames(), whole.placeName(), whole.plans(), batchSize);
    new BulkUpdate(client, small, Map.of(), null, _ -> {}).run(System.currentTimeMillis(), _ -> {});
  }

  private static String statement(RandomUpdates drawn) {
    return drawn.body.isEmpty()
        ? drawn.outer
        : "%s CALL (%s) { %s%s } IN TRANSACTIONS"
            .formatted(drawn.outer, String.join(", ", drawn.imports()), tracing(drawn), drawn.body);
  }

  /** A call may take its rows in any order, so its first clause notes which it was. */
  private static String tracing(RandomUpdates drawn) {
    return "MERGE (trace:Trace {id: 0}) ON CREATE SET trace.rows = [%1$s] ON MATCH SET trace.rows = trace.rows + [%1$s]"
        .formatted(numbers(drawn));
  }

  /** Expressions that tell what a row imports. */
  private static String numbers(RandomUpdates drawn) {
    return String.join(
        ", ",
        drawn.imports().stream()
            .map(name -> drawn.importedNumbers.contains(name) ? name : name + ".k")
            .map("coalesce(%s, -1)"::formatted)
            .toList());
  }

  private List<List<Object>> tracedRows(RandomUpdates drawn) {
    return read("MATCH (t:Trace {id: 0}) UNWIND t.rows AS k RETURN k").stream()
        .map(List::getFirst)
        .gather(Gatherers.windowFixed(drawn.imports().size()))
        .toList();
  }

  /** Runs the body for one row, unless an element of that is gone. */
  private boolean runBody(RandomUpdates drawn, List<Object> row) {
    StringBuilder finding = new StringBuilder();
    for (int i = 0; i < row.size(); i++) {
      String name = drawn.imports().get(i);
      String form = "UNWIND [CASE %2$s WHEN -1 THEN null ELSE %2$s END] AS %1$s ";
      form = drawn.importedVertices.contains(name) ? "OPTIONAL MATCH (%s {k: %s}) " : form;
      form = drawn.importedEdges.contains(name) ? "OPTIONAL MATCH ()-[%s {k: %s}]->() " : form;
      finding.append(form.formatted(name, row.get(i)));
    }
    boolean onlyDeletes = drawn.body.matches("( (DETACH )?DELETE v\\d+(, v\\d+)?)+");
    if (drawn.body.contains("DELETE")
        && !onlyDeletes
        && !read(finding + "RETURN " + numbers(drawn)).equals(List.of(row))) {
      return false;
    }
    run(finding + tracing(drawn) + drawn.body.replaceFirst("^ WITH (?!\\*)", " WITH *, "));
    return true;
  }

  private void reset(RandomUpdates drawn) {
    var commit = new CommitBuilder().cypher("MATCH (n) DETACH DELETE n", Map.of());
    client.commit(commit.cypher(drawn.graph, Map.of()).build()).join();
  }

  private List<String> graph() {
    String query =
        "MATCH (a:!Trace) RETURN %1$s AS it UNION ALL MATCH (a)-[r]->(b) RETURN [%1$s, type(r), properties(r), %2$s] AS it"
            .formatted(SHOWN.formatted("a"), SHOWN.formatted("b"));
    return read(query).stream().map(String::valueOf).sorted().toList();
  }

  private void run(String statement) {
    client.commit(new CommitBuilder().cypher(statement, Map.of()).build()).join();
  }

  private List<List<Object>> read(String query) {
    return client.query(Map.of("m", new Member(query))).join().rows("m");
  }
}
