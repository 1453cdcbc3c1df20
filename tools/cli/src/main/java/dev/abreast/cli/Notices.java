package dev.abreast.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Freshness;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.server.Status;
import dev.abreast.server.page.Notice;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells on standard error of the labels, types and properties in a command's queries that the graph
 * doesn't have. It is only advice, so where the node or the token gives none, nothing is said.
 */
final class Notices {
  private static final int TIMEOUT_SECONDS = 5;

  private final CompletableFuture<List<Notice>> notices;

  /** Starts to ask, beside whatever the command does next. */
  Notices(ConnectionOptions connection, Map<String, Member> members, Freshness freshness) {
    // A node knows which names it has now, but not which it had.
    notices =
        members.isEmpty() || freshness instanceof Freshness.Exactly
            ? CompletableFuture.completedFuture(List.of())
            : CompletableFuture.supplyAsync(
                    () -> ask(connection, members, freshness), Thread::startVirtualThread)
                .completeOnTimeout(List.of(), TIMEOUT_SECONDS, SECONDS);
  }

  Notices(ConnectionOptions connection, Map<String, Member> members) {
    this(connection, members, new Freshness.Latest());
  }

  /** A commit's queries and statements, named by their places in it. */
  static Map<String, Member> queriesIn(Commit commit, String prefix) {
    Map<String, Member> queries = new LinkedHashMap<>();
    for (int i = 0; i < commit.guards().size(); i++) {
      if (commit.guards().get(i) instanceof Guard.ByQuery guard) {
        queries.put(prefix + "if[" + i + "]", guard.query());
      }
    }
    for (int i = 0; i < commit.changes().size(); i++) {
      if (commit.changes().get(i) instanceof Change.Cypher(Member statement)) {
        queries.put(prefix + "do[" + i + "]", statement);
      }
    }
    return queries;
  }

  List<Notice> await() {
    return notices.join();
  }

  void print() {
    for (Notice notice : await()) {
      System.err.println(
          Table.plain("abreast: notice: " + notice.member() + ": " + notice.message()));
    }
  }

  private static List<Notice> ask(
      ConnectionOptions connection, Map<String, Member> members, Freshness freshness) {
    Map<String, Member> texts = new LinkedHashMap<>(members);
    texts.replaceAll((_, member) -> member.withParams(Map.of()));
    var request =
        new Request.Query(Protocol.NO_ID, texts, freshness, Freshness.DEFAULT_WAIT_MILLIS);
    try {
      byte[] answer = connection.read("/v1/notices", RequestJson.encodeBody(request));
      return Status.JSON.readValue(answer, Notice.Answer.class).notices();
    } catch (AbreastException | IOException | InterruptedException noAdvice) {
      return List.of();
    }
  }
}
