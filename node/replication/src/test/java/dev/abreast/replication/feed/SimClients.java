package dev.abreast.replication.feed;

import static dev.abreast.replication.feed.Timing.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Envelope;
import dev.abreast.graph.Turn;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.VertexId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Commits and reads through simulated nodes, and checks every answer against the true history. */
final class SimClients {
  private static final long ANSWER_NANOS = 15_000 * MILLISECOND;

  /** A commit, and what became of it. */
  static final class Attempt {
    final SimNode node;
    final long sentNanos;
    Outcome applied;
    Outcome answer;

    Attempt(SimNode node, long sentNanos) {
      this.node = node;
      this.sentNanos = sentNanos;
    }

    boolean failedWith(ErrorCode code) {
      return answer instanceof Failure failure && failure.code() == code;
    }
  }

  final List<Attempt> attempts = new ArrayList<>();
  long readsAnswered;
  long readsRefused;
  long readsBehind;
  private final SimNetwork network;
  private final Map<String, Attempt> byBody = new HashMap<>();
  private final TreeMap<Long, Long> revisionAtNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  SimClients(SimNetwork network) {
    this.network = network;
  }

  Attempt commit(SimNode node) {
    return commit(node, 1);
  }

  Attempt commit(SimNode node, int changes) {
    Attempt attempt = new Attempt(node, network.now());
    Change mark = new Change.Delete(new VertexId("Mark", attempts.size()));
    byte[] body = CommitCodec.encode(new Commit(List.of(), Collections.nCopies(changes, mark)));
    attempts.add(attempt);
    byBody.put(key(body), attempt);
    node.feed.submit(
        List.of(body),
        outcomes -> {
          assertThat(attempt.answer).as("a commit is answered once").isNull();
          attempt.answer = outcomes.getFirst();
        });
    return attempt;
  }

  void onApplied(SimRaft.Entry entry) {
    List<byte[]> commits = entry.planned().sent();
    for (int i = 0; i < commits.size(); i++) {
      if (!Turn.VOID.equals(entry.applied().outcomes().get(i))) {
        onApplied(commits.get(i), entry.applied().outcomes().get(i));
      }
    }
  }

  private void onApplied(byte[] body, Outcome outcome) {
    // Only a replica that asks for the next level sends a commit in an envelope.
    if (Envelope.levelNeeded(body) == 1) {
      Attempt attempt = byBody.get(key(body));
      assertThat(attempt.applied).as("a commit is applied once").isNull();
      attempt.applied = outcome;
    }
    revisionAtNanos.put(network.now(), ((Committed) outcome).revision());
  }

  void read(SimNode node) {
    long committed = revisionAtNanos.lastEntry().getValue();
    node.feed.confirm(
        2_000,
        revision -> {
          if (revision == Feed.UNCONFIRMED) {
            readsRefused++;
          } else if (revision == Feed.BEHIND) {
            readsBehind++;
          } else {
            readsAnswered++;
            assertThat(revision).as("a fresh read").isGreaterThanOrEqualTo(committed);
          }
        });
  }

  /** A node holds everything that was committed as long ago as the lag that it admits. */
  void checkLag(SimNode node) {
    long since = network.now() - (node.feed.lagMillis() + 1) * MILLISECOND;
    assertThat(node.head.revision())
        .as("the lag of %s", node.address())
        .isGreaterThanOrEqualTo(revisionAtNanos.floorEntry(since).getValue());
  }

  void checkCommits() {
    Map<SimNode, Long> lastRevision = new HashMap<>();
    for (Attempt attempt : attempts) {
      switch (attempt.answer) {
        case null ->
            assertThat(
                    attempt.node.process.isDead()
                        || network.now() - attempt.sentNanos < ANSWER_NANOS)
                .as("a commit is answered in time")
                .isTrue();
        case Committed committed -> {
          assertThat(committed).isEqualTo(attempt.applied);
          assertThat(committed.revision())
              .as("a node's commits keep their order")
              .isGreaterThan(lastRevision.getOrDefault(attempt.node, 0L));
          lastRevision.put(attempt.node, committed.revision());
        }
        case Failure failure -> {
          if (failure.code() != ErrorCode.UNKNOWN_OUTCOME) {
            assertThat(attempt.applied).as("a commit answered %s", failure.code()).isNull();
          }
        }
      }
    }
  }

  private static String key(byte[] body) {
    return new String(body, StandardCharsets.ISO_8859_1);
  }
}
