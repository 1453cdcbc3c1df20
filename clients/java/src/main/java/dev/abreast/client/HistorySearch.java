package dev.abreast.client;

import dev.abreast.model.Failure;
import dev.abreast.protocol.Response;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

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

  /** The names of the nodes that have answered at an address, and how many it has. */
  private record Answers(Set<String> names, int sharedBy) {}

  private final Session session;
  private final long startMillis;
  private final Map<URI, Answers> answers = new HashMap<>();

  /** How often each address has been dialled in this round. */
  private final Map<URI, Integer> dials = new HashMap<>();

  private long roundMillis = PAUSE_MILLIS / 2;
  private long nextRoundMillis = Long.MIN_VALUE;

  HistorySearch(Session session) {
    this.session = session;
    startMillis = session.environment.monotonicMillis();
  }

  /**
   * Takes the refusal of the node in use, and may leave it for another. Returns how long to wait
   * before asking again, unless the search is over.
   */
  OptionalLong onRefusal(Failure refusal, Set<URI> addresses) {
    Link link = session.link;
    URI node = Objects.requireNonNull(link.state().node());
    Response.Hello hello = Objects.requireNonNull(link.hello());
    Set<String> names = answers.containsKey(node) ? answers.get(node).names() : new HashSet<>();
    names.add(hello.node());
    answers.put(node, new Answers(names, hello.sharedBy()));
    List<URI> unasked = addresses.stream().filter(one -> !isAsked(one)).toList();
    long leftMillis = session.timeoutMillis - (session.environment.monotonicMillis() - startMillis);
    if (unasked.isEmpty() || leftMillis <= 0) {
      return OptionalLong.empty();
    }
    for (URI to : unasked) {
      if (dials.merge(to, 1, Integer::sum) <= mostDials(to)) {
        link.moveTo(to, refusal);
        return OptionalLong.of(0);
      }
    }
    prepareRound(unasked);
    return OptionalLong.of(Math.min(PAUSE_MILLIS, leftMillis));
  }

  private void prepareRound(List<URI> unasked) {
    long nowMillis = session.environment.monotonicMillis();
    boolean isDue = nowMillis >= nextRoundMillis;
    if (isDue) {
      roundMillis *= 2;
      nextRoundMillis = nowMillis + roundMillis;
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
    Answers given = answers.get(address);
    return given != null && given.names().size() >= given.sharedBy();
  }

  private int mostDials(URI address) {
    Answers given = answers.get(address);
    return given == null ? 1 : given.sharedBy() * DIALS_FOR_EACH_NODE;
  }
}
