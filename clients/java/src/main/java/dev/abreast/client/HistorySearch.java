package dev.abreast.client;

import dev.abreast.model.Failure;
import dev.abreast.protocol.Response;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a feed to every node in turn, since nodes keep histories of different lengths. A node has
 * been asked only once it has answered. One that doesn't is probed until the client's timeout, and
 * dialled again when it greets. A shared address is tried again in rounds, ever further apart since
 * each disturbs the client's other work.
 */
final class HistorySearch {
  private static final long PAUSE_MILLIS = 1000;

  /** A load balancer may pick the same node several times running. */
  private static final int DIALS_FOR_EACH_NODE = 4;

  /** The node that gave the last revision. */
  private record Giver(URI address, String name) {}

  private final Session session;

  /**
   * The addresses known since the last revision came, with the most nodes that each has had. Hints
   * and counts leave out a silent node, so this forgets none.
   */
  private final Map<URI, Integer> sources = new LinkedHashMap<>();

  /** For each address that has answered, the names of the nodes that did. */
  private final Map<URI, Set<String>> answers = new HashMap<>();

  /** How often each address has been dialled in this round. */
  private final Map<URI, Integer> dials = new HashMap<>();

  private @Nullable Giver giver;

  /** When the first refusal came. */
  private long startMillis;

  private long roundMillis = PAUSE_MILLIS / 2;
  private long nextRoundMillis = Long.MIN_VALUE;

  HistorySearch(Session session) {
    this.session = session;
  }

  /** The search for what follows a revision that the node in use has just given. */
  static HistorySearch afterRevision(Session session) {
    var search = new HistorySearch(session);
    search.giver = new Giver(search.node(), search.hello().node());
    search.sources.put(search.node(), search.hello().sharedBy());
    return search;
  }

  /** Notes the nodes that the client knows now. */
  void noteSources() {
    session.link.addresses().forEach(address -> sources.putIfAbsent(address, 1));
    sources.merge(node(), hello().sharedBy(), Math::max);
  }

  private URI node() {
    return Objects.requireNonNull(session.link.state().node());
  }

  private Response.Hello hello() {
    return Objects.requireNonNull(session.link.hello());
  }

  /**
   * Takes the refusal of the node in use, and may leave it for another. Returns how long to wait
   * before asking again, unless the search is over.
   */
  OptionalLong onRefusal(Failure refusal) {
    if (answers.isEmpty()) {
      startMillis = session.environment.monotonicMillis();
    }
    noteSources();
    answers.computeIfAbsent(node(), address -> new HashSet<>()).add(hello().node());
    List<URI> unasked = sources.keySet().stream().filter(one -> !isAsked(one)).toList();
    long leftMillis = session.timeoutMillis - (session.environment.monotonicMillis() - startMillis);
    if (unasked.isEmpty()) {
      return OptionalLong.empty();
    }
    for (URI to : unasked) {
      if (dials.getOrDefault(to, 0) < mostDials(to)) {
        dials.merge(to, 1, Integer::sum);
        session.link.moveTo(to, refusal);
        return OptionalLong.of(0);
      }
    }
    // The timeout ends the wait for nodes that have been dialled, and never a round.
    if (leftMillis <= 0) {
      return OptionalLong.empty();
    }
    prepareRound(unasked, leftMillis);
    return OptionalLong.of(Math.min(PAUSE_MILLIS, leftMillis));
  }

  private void prepareRound(List<URI> unasked, long leftMillis) {
    long nowMillis = session.environment.monotonicMillis();
    boolean isDue = nowMillis >= nextRoundMillis;
    if (isDue) {
      roundMillis *= 2;
      nextRoundMillis = nowMillis + Math.min(roundMillis, leftMillis - PAUSE_MILLIS);
    }
    for (URI address : unasked) {
      if (!answers.containsKey(address)) {
        session.link.probes.start(address, () -> dials.remove(address));
      } else if (isDue) {
        dials.remove(address);
      }
    }
  }

  private boolean isAsked(URI address) {
    Set<String> names = answers.getOrDefault(address, Set.of());
    return names.size() >= sources.getOrDefault(address, 1)
        && (giver == null || !giver.address().equals(address) || names.contains(giver.name()));
  }

  private int mostDials(URI address) {
    return answers.containsKey(address)
        ? sources.getOrDefault(address, 1) * DIALS_FOR_EACH_NODE
        : 1;
  }
}
