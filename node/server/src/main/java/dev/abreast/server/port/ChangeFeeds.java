package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.Graph;
import dev.abreast.live.Outlet;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection's change feeds. Its socket thread owns it.
 *
 * <p>A feed is only a cursor into the graph's history, with at most one message in the making. It
 * holds nothing back: one that reads too slowly ends with {@code compacted}.
 */
final class ChangeFeeds {
  private static final int MAX_FEEDS = 16;

  /** A message ends at the first revision that takes it past about this length. */
  private static final int FULL_MESSAGE_BYTES = 256 << 10;

  private static final int ITEM_BYTES = 64;
  private static final int VALUE_BYTES = 16;

  /** A feed that has nothing to send looks again this often, which costs commits nothing. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  private static final long WAIT_NANOS = MILLISECONDS.toNanos(Freshness.DEFAULT_WAIT_MILLIS);

  private static final class Feed {
    final long id;
    final long openedNanos = System.nanoTime();
    long sent;
    boolean isAccepted;

    Feed(Request.Changes request) {
      id = request.id();
      sent = request.after();
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Message(byte[] json, long lastRevision) {}

  private final Map<Long, Feed> feeds = new HashMap<>();
  private final Outlet outlet;
  private final Backend backend;
  private final SocketThread thread;

  ChangeFeeds(Outlet outlet, Backend backend, SocketThread thread) {
    this.outlet = outlet;
    this.backend = backend;
    this.thread = thread;
  }

  /** Takes a request that starts a feed or has a feed's id, and returns false for any other. */
  boolean handle(Request request) {
    if (!feeds.isEmpty() && feeds.remove(request.id()) != null) {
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
    Feed feed = new Feed(changes);
    feeds.put(feed.id, feed);
    advance(feed);
    return true;
  }

  void close() {
    feeds.clear();
  }

  private void advance(Feed feed) {
    if (!isOpen(feed)) {
      return;
    }
    Graph graph = backend.replication().graph();
    if (!backend.replication().ready()) {
      end(feed, backend.notReady());
    } else if (graph.revision() < feed.sent && System.nanoTime() - feed.openedNanos > WAIT_NANOS) {
      end(feed, new Failure(ErrorCode.BEHIND, "this node has not reached revision " + feed.sent));
    } else if (graph.revision() > feed.sent && outlet.isWritable()) {
      long after = feed.sent;
      var _ =
          CompletableFuture.supplyAsync(() -> read(graph, feed.id, after), backend.background())
              .whenComplete(
                  (message, problem) -> thread.execute(() -> deliver(feed, message, problem)));
    } else {
      if (graph.revision() == feed.sent) {
        accept(feed);
      }
      var _ = thread.schedule(POLL_NANOS, () -> advance(feed));
    }
  }

  private static Message read(Graph graph, long id, long after) {
    List<Response.Revision> revisions = new ArrayList<>();
    long last = graph.revision();
    long bytes = 0;
    for (long revision = after + 1; revision <= last && bytes < FULL_MESSAGE_BYTES; revision++) {
      List<Change> changes = graph.effectsOf(revision);
      revisions.add(new Response.Revision(revision, graph.pin(revision).timeMillis(), changes));
      bytes += ITEM_BYTES + changes.stream().mapToLong(ChangeFeeds::weigh).sum();
    }
    return encode(id, revisions);
  }

  /** Only the last revision can be large, so the others fit without it. */
  private static Message encode(long id, List<Response.Revision> revisions) {
    long last = revisions.getLast().revision();
    try {
      return new Message(ResponseJson.encode(new Response.Changed(id, revisions)), last);
    } catch (AbreastException tooLarge) {
      if (revisions.size() == 1) {
        throw new AbreastException(
            ErrorCode.TOO_LARGE, "the changes of revision " + last + " don't fit one message");
      }
      return encode(id, revisions.subList(0, revisions.size() - 1));
    }
  }

  /** Roughly the length of a change, or of a value in one. */
  private static long weigh(@Nullable Object part) {
    return switch (part) {
      case Change.Put put -> ITEM_BYTES + weigh(put.update().set().values());
      case Change.Link link -> ITEM_BYTES + weigh(link.update().set().values());
      case Change _ -> ITEM_BYTES;
      case Collection<?> values -> values.stream().mapToLong(ChangeFeeds::weigh).sum();
      case String text -> VALUE_BYTES + text.length();
      case null, default -> VALUE_BYTES;
    };
  }

  private void deliver(Feed feed, Message message, @Nullable Throwable problem) {
    if (!isOpen(feed)) {
      return;
    }
    if (problem != null) {
      end(
          feed,
          AbreastException.find(problem)
              .orElseGet(() -> new Failure(ErrorCode.UNAVAILABLE, problem.toString())));
      return;
    }
    accept(feed);
    feed.sent = message.lastRevision();
    send(message.json());
    advance(feed);
  }

  private void accept(Feed feed) {
    if (!feed.isAccepted) {
      feed.isAccepted = true;
      send(new Response.Subscribed(feed.id));
    }
  }

  private void end(Feed feed, Failure failure) {
    feeds.remove(feed.id);
    send(new Response.Refused(feed.id, failure));
  }

  private boolean isOpen(Feed feed) {
    return feed.equals(feeds.get(feed.id));
  }

  private void send(Response response) {
    send(ResponseJson.encode(response));
  }

  private void send(byte[] json) {
    outlet.send(json, 0, json.length);
    outlet.flush();
  }
}
