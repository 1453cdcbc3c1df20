package dev.abreast.server.port;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Envelope;
import dev.abreast.graph.Graph;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitEncoderTest {
  private static final Definitions NAMES =
      new Definitions(
          1,
          new TreeMap<>(
              Map.of(
                  "write", new Definitions.Entry(new Definition.Write(Commit.of(), true), 1),
                  "query",
                      new Definitions.Entry(
                          new Definition.Query(new Member("RETURN 1"), true), 1))));

  private final List<Graph> graphs = new ArrayList<>();

  private Graph withNames() {
    graphs.add(new Graph());
    graphs.getLast().apply(0, List.of(CommitCodec.defining(NAMES.all(), false)));
    return graphs.getLast();
  }

  @AfterEach
  void closeGraphs() {
    graphs.forEach(Graph::close);
  }

  @Test
  void aFinishedCommitKeepsOnlyTheBytesThatItIsCountedBy() {
    var encoder = new CommitEncoder(new CommitCodec(), Grant.UNRESTRICTED, withNames());
    Reference<Object> unused = finishWithUnusedParameter(encoder);

    System.gc();

    assertThat(unused.refersTo(null)).isTrue();
    assertThat(encoder.bytes()).isNotEmpty();
  }

  @Test
  void aRetryGetsItsFirstOutcomeWhateverItsNamesStandForNow() {
    try (Graph graph = new Graph()) {
      define(graph, "CREATE (:Payment {a: $a})", "UNWIND [] AS x RETURN x");
      Outcome first = send(graph, 1, "a", "b");
      assertThat(first).isInstanceOf(Committed.class);
      assertThat(send(graph, 1, "b", "a")).as("with keys in another order").isEqualTo(first);
      Outcome plain = send(graph, 2, "a", "b");

      define(graph, "CREATE (:Payment {a: $a})", "UNWIND [] AS reworded RETURN reworded");
      assertThat(send(graph, 2, "a", "b")).isEqualTo(plain);
      define(graph, "CREATE (:Payment {a: $missing})", "RETURN $missing");
      assertThat(send(graph, 1, "a", "b")).isEqualTo(first);
      assertThat(send(graph, 2, "a", "b")).isEqualTo(plain);

      assertThat(((Failure) send(graph, 1, "a", "c")).code()).isEqualTo(ErrorCode.SEQ_REUSED);
      assertThat(send(graph, 3, "a", "b")).isEqualTo(Definitions.OUTDATED);
      assertThat(graph.stats().vertices()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuardOnTheConstraintsHoldsForThoseOfItsRevisionAndKeepsItsOutcome(boolean hasNames) {
    try (Graph graph = new Graph()) {
      if (hasNames) {
        define(graph, "RETURN 1", "RETURN 1");
      }
      Outcome first = apply(graph, guardedBy(graph, "SHOW CONSTRAINTS", 1));
      assertThat(first).isInstanceOf(Committed.class);
      byte[] overtaken = guardedBy(graph, "SHOW CONSTRAINTS", 2);

      var create = new Member("CREATE CONSTRAINT named FOR (d:Depot) REQUIRE d.name IS NOT NULL");
      var add =
          (ConstraintCommand.Add)
              ConstraintCommand.of(requireNonNull(ConstraintStatement.parse(create)));
      apply(graph, new ConstraintCommand.Try(add.constraint()).asCommit(Commit.of()));
      apply(graph, add.after(graph.revision(), "").asCommit(Commit.of()));
      assertThat(graph.definitions().constraints()).hasSize(1);

      assertThat(apply(graph, guardedBy(graph, "SHOW CONSTRAINTS", 1))).isEqualTo(first);
      assertThat(apply(graph, overtaken)).isEqualTo(Definitions.OUTDATED);
      assertThat(((Failure) apply(graph, guardedBy(graph, "SHOW CONSTRAINTS", 2))).code())
          .isEqualTo(ErrorCode.GUARD_FAILED);
      assertThat(apply(graph, guardedBy(graph, "SHOW KEY CONSTRAINTS", 3)))
          .isInstanceOf(Committed.class);
    }
  }

  private static byte[] guardedBy(Graph graph, String query, long seq) {
    var commit = new Commit(List.of(new Guard.None(new Member(query))), List.of());
    return new CommitEncoder(new CommitCodec(), Grant.UNRESTRICTED, graph)
        .finish(commit.withRetryKey(new RetryKey("w", seq)))
        .bytes();
  }

  private static Outcome apply(Graph graph, byte[] commit) {
    return graph.apply(0, List.of(commit)).outcomes().getFirst();
  }

  @Test
  void aRetryNeedsTheClaimsThatItsFirstAttemptUsedAndNoOthers() {
    String first = "CREATE (:Booking {carrier: $auth.carrier, desk: $auth.desk})";
    try (Graph graph = new Graph()) {
      define(graph, first, "RETURN 1");
      Outcome booked = book(graph, Map.of("carrier", "bolt", "shift", 1L));
      assertThat(booked).isInstanceOf(Committed.class);

      for (String now : List.of(first, "RETURN $auth.shift", "RETURN 1", "RETURN $missing")) {
        define(graph, now, "RETURN 1");
        assertThat(book(graph, Map.of("carrier", "bolt", "shift", 2L))).as(now).isEqualTo(booked);
        for (Map<String, @Nullable Object> other :
            List.<Map<String, @Nullable Object>>of(
                Map.of("carrier", "acme", "shift", 1L),
                Map.of("shift", 1L),
                Map.of("carrier", "bolt", "desk", "north"))) {
          assertThat(book(graph, other))
              .as(now + other)
              .isInstanceOfSatisfying(
                  Failure.class,
                  refused -> assertThat(refused.code()).isEqualTo(ErrorCode.SEQ_REUSED));
        }
      }
    }
  }

  /** The encoder plays a node that has not yet seen the load begin. */
  @Test
  void theLogTakesNoNewWriteOfAConsoleWhileTheGraphIsHalfLoaded() {
    Commit close = Commit.of(new Change.Put(HalfLoaded.MARK, Update.NONE));
    try (Graph graph = new Graph()) {
      graph.apply(0, List.of(CommitCodec.defining(NAMES.all(), false)));
      byte[] late = booking(graph, Map.of());
      graph.apply(0, close);
      assertThat(graph.apply(0, List.of(late)).outcomes()).containsExactly(HalfLoaded.REFUSAL);

      graph.apply(0, Commit.of(new Change.Delete(HalfLoaded.MARK)));
      Outcome first = book(graph, Map.of());
      assertThat(first).isInstanceOf(Committed.class);
      graph.apply(0, close);
      assertThat(book(graph, Map.of())).as("a resend").isEqualTo(first);
      assertThat(graph.apply(0, List.of(late)).outcomes()).containsExactly(first);
    }
  }

  private static Outcome book(Graph graph, Map<String, @Nullable Object> claims) {
    return graph.apply(0, List.of(booking(graph, claims))).outcomes().getFirst();
  }

  private static byte[] booking(Graph graph, Map<String, @Nullable Object> claims) {
    Grant console = new Grant(Role.CONSOLE, "ann", new Caller(claims, true), Long.MAX_VALUE);
    var encoder = new CommitEncoder(new CommitCodec(), console, graph);
    encoder.add(new Change.Cypher(Member.named("write", Map.of())));
    encoder.finish(Commit.of().withRetryKey(new RetryKey("desk", 1)));
    return encoder.bytes();
  }

  @Test
  void onlyAConsolesCommitNamesItsSubject() {
    assertThat(subjectInLog(Role.CONSOLE, "ann"))
        .isEqualTo(subjectInLog(Role.CONSOLE, "ann"))
        .isNotIn(Envelope.NO_SUBJECT, subjectInLog(Role.CONSOLE, "bob"));

    assertThat(subjectInLog(Role.WRITE, "ann")).isEqualTo(Envelope.NO_SUBJECT);
  }

  private long subjectInLog(Role role, String subject) {
    var grant = new Grant(role, subject, new Caller(Map.of(), role == Role.CONSOLE), 0);
    var encoder = new CommitEncoder(new CommitCodec(), grant, withNames());
    encoder.add(new Change.Cypher(Member.named("write", Map.of())));
    return Envelope.subjectOf(encoder.finish(Commit.of()).bytes());
  }

  private static void define(Graph graph, String write, String query) {
    Map<String, @Nullable Definition> definitions =
        Map.of(
            "write",
            new Definition.Write(Commit.of(new Change.Cypher(new Member(write))), true).marked(),
            "query",
            new Definition.Query(new Member(query), true));
    graph.apply(0, List.of(CommitCodec.defining(definitions, true)));
  }

  /** An odd seq calls the named write, and an even one is plain. Both have a named guard. */
  private static Outcome send(Graph graph, long seq, String... keys) {
    Map<String, @Nullable Object> params = new LinkedHashMap<>();
    Stream.of(keys).forEach(key -> params.put(key, 1L));
    var encoder = new CommitEncoder(new CommitCodec(), Grant.UNRESTRICTED, graph);
    encoder.add(
        seq % 2 == 1
            ? new Change.Cypher(Member.named("write", params))
            : new Change.Put(new VertexId("Account", 1L), Update.NONE));
    Guard guard = new Guard.None(Member.named("query", params));
    encoder.finish(new Commit(List.of(guard), List.of()).withRetryKey(new RetryKey("w", seq)));
    return graph.apply(0, List.of(encoder.bytes())).outcomes().getFirst();
  }

  private static Reference<Object> finishWithUnusedParameter(CommitEncoder encoder) {
    Object form = "x".repeat(1000);
    encoder.add(new Change.Cypher(Member.named("write", Map.of("form", form))));
    Guard guard =
        new Guard.Unchanged("m", Member.named("query", Map.of("form", form)), "0".repeat(64));
    encoder.finish(new Commit(List.of(guard), List.of()));
    return new WeakReference<>(form);
  }
}
