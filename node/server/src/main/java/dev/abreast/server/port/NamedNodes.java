package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.stream.Stream;

/** The other nodes that one client has been told of. Its socket thread owns it. */
final class NamedNodes {
  private static final int MOST = 16;

  /** The more nodes a client knows, the longer it can do without news of others. */
  private static final long NANOS_A_NODE = SECONDS.toNanos(5);

  private List<String> named = List.of();
  private long checkedNanos;

  boolean isEmpty() {
    return named.isEmpty();
  }

  boolean isCheckDue(long nowNanos) {
    return nowNanos - checkedNanos >= named.size() * NANOS_A_NODE;
  }

  /**
   * What to tell the client, which is nothing unless one of {@code best} is new to it. Earlier
   * nodes stay at the end, since they may only be full or restarting.
   */
  List<String> news(List<String> best, long nowNanos) {
    checkedNanos = nowNanos;
    return named.containsAll(best) ? List.of() : reordered(best);
  }

  /** The same, but a new order is news too. A client hands its groups over to the first node. */
  List<String> reordered(List<String> best) {
    List<String> before = named;
    named = Stream.concat(best.stream(), named.stream()).distinct().limit(MOST).toList();
    return named.equals(before) ? List.of() : named;
  }
}
