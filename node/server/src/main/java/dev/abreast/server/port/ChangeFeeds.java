package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.Graph;
import dev.abreast.live.console.Outlet;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's change feeds. Its socket thread owns it.
 *
 * <p>A feed is only a cursor into the graph's history, with at most one message in the making. It
 * holds nothing back: one that reads too slowly ends with {@code compacted}.
 */
final class ChangeFeeds {
  private static final int MAX_FEEDS = 16;

  /** A feed that has nothing to send looks again this often, which costs commits nothing. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  private static final long WAIT_NANOS = MILLISECONDS.toNanos(Freshness.DEFAULT_WAIT_MILLIS);

  private static final class Feed {
    final long id;
    final long openedNanos;
    final boolean inParts;

    /** That of the revision after which it starts. The client is told, if it brought none. */
    long mark;

    long sent;

    /** Where the next revision goes on, or 0 if none of it has been sent. */
    long position;

    boolean isAccepted;

    /** Other threads read it, so that they skip the work of a feed that has ended. */
    volatile boolean isOpen = true;

    Feed(Request.Changes request, long openedNanos) {
      this.openedNanos = openedNanos;
      id = request.id();
      sent = request.after();
      mark = request.mark();
      inParts = request.inParts();
    }
  }

  private static final FeedReading.Message NOTHING = new FeedReading.Message(new byte[0], 0, 0);

  private final Map<Long, Feed> feeds = new HashMap<>();
  private final Outlet outlet;
  private final Backend backend;
  private final SessionThread thread;

  ChangeFeeds(Outlet outlet, Backend backend, SessionThread thread) {
    this.outlet = outlet;
    this.backend = backend;
    this.thread = thread;
  }

  /** Takes a request that starts a feed or has a feed's id, and returns false for any other. */
  boolean handle(Request request) {
    if (!feeds.isEmpty() && remove(request.id())) {
      Failure inUse = new Failure(ErrorCode.BAD_REQUEST, "this id is in use by a change feed");
      send(
          request instanceof Request.Unsubscribe
              ? new Response.Unsubscribed(request.id())
              : new Response.Refused(request.id(), inUse));
      return true;
    }
    if (!(request instanceof Request.Changes changes)) {
      return false;
    }
    if (feeds.size() == MAX_FEEDS) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE, "a connection has at most " + MAX_FEEDS + " change feeds");
    }
    Feed feed = new Feed(changes, thread.nanoTime());
    feeds.put(feed.id, feed);
    advance(feed);
    if (feed.isOpen && feed.sent > backend.replication().graph().revision()) {
      checkAgainstLeader(feed);
    }
    return true;
  }

  /**
   * A revision that the cluster has yet to make is from another history, such as the one before a
   * restore. Waiting for it would skip commits in silence.
   */
  private void checkAgainstLeader(Feed feed) {
    long after = feed.sent;
    LongConsumer check =
        newest -> {
          if (feed.isOpen && newest < after) {
            String problem =
                "after: the cluster is at revision %d, so %d is from another history, such as the one before a restore"
                    .formatted(newest, after);
            end(feed, new Failure(ErrorCode.BAD_REQUEST, problem));
          }
        };
    var _ =
        backend
            .replication()
            .confirm(Freshness.DEFAULT_WAIT_MILLIS)
            .thenAcceptAsync(check::accept, thread);
  }

  void endAll(Failure failure) {
    List.copyOf(feeds.values()).forEach(feed -> end(feed, failure));
  }

  void close() {
    feeds.values().forEach(feed -> feed.isOpen = false);
    feeds.clear();
  }

  private void advance(Feed feed) {
    if (!feed.isOpen) {
      return;
    }
    Graph graph = backend.replication().graph();
    long last = graph.revision();
    Failure refusal = feed.isAccepted || last < feed.sent ? null : checkHistory(feed, graph);
    if (!backend.replication().ready()) {
      end(feed, backend.notReady());
    } else if (last < feed.sent && thread.nanoTime() - feed.openedNanos > WAIT_NANOS) {
      end(feed, new Failure(ErrorCode.BEHIND, "this node has not reached revision " + feed.sent));
    } else if (refusal != null) {
      end(feed, refusal);
    } else if (last > feed.sent && outlet.isWritable()) {
      var reading = new FeedReading(graph, feed.id, feed.sent, feed.position, feed.inParts);
      backend
          .background()
          .readFeed(
              charge -> feed.isOpen ? reading.read(last, charge) : NOTHING,
              thread,
              (message, problem) -> deliver(feed, message, problem));
    } else {
      if (last == feed.sent) {
        accept(feed);
      }
      thread.schedule(POLL_NANOS, () -> advance(feed));
    }
  }

  /** Why the graph, which has reached the feed's revision, can't go on from it, or null. */
  private static @Nullable Failure checkHistory(Feed feed, Graph graph) {
    try {
      long own = graph.pin(feed.sent).mark();
      if (feed.mark == Protocol.NONE || own == feed.mark) {
        feed.mark = own;
        return null;
      }
    } catch (AbreastException compacted) {
      return feed.mark == Protocol.NONE ? null : compacted.failure();
    }
    return new Failure(
        ErrorCode.BAD_REQUEST,
        "after: revision %d came from a node whose history was not the cluster's; start from a new export"
            .formatted(feed.sent));
  }

  private void deliver(Feed feed, FeedReading.Message message, @Nullable Throwable problem) {
    if (!feed.isOpen) {
      return;
    }
    if (problem != null) {
      Failure failure =
          AbreastException.find(problem)
              .orElseGet(() -> new Failure(ErrorCode.UNAVAILABLE, problem.toString()));
      end(feed, failure);
      return;
    }
    accept(feed);
    feed.sent = message.lastRevision();
    feed.position = message.position();
    send(message.json());
    advance(feed);
  }

  private void accept(Feed feed) {
    if (!feed.isAccepted) {
      feed.isAccepted = true;
      send(new Response.Subscribed(feed.id, Protocol.NONE, feed.mark));
    }
  }

  private void end(Feed feed, Failure failure) {
    remove(feed.id);
    send(new Response.Refused(feed.id, failure));
  }

  private boolean remove(long id) {
    Feed feed = feeds.remove(id);
    if (feed != null) {
      feed.isOpen = false;
    }
    return feed != null;
  }

  private void send(Response response) {
    send(ResponseJson.encode(response));
  }

  private void send(byte[] json) {
    outlet.send(json, 0, json.length);
    outlet.flush();
  }
}
