package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes so that those up to each {@link #finish} apply at one revision, and only if the
 * bookmark is where the last ones left it. What is too much for one request is staged in parts.
 */
final class Sender implements Consumer<Change> {
  /** By {@link #bytesOf}, which may be half the truth. */
  private static final int PART_BYTES = 4 << 20;

  /** Small commits don't wait for each other's answers, unless the cluster stalls. */
  private static final int MOST_IN_FLIGHT = 64;

  private static final long QUIET_MILLIS = 10_000;

  private record Sent(CompletableFuture<?> answer, long bytes, @Nullable Place place) {}

  private final Client client;
  private final String name;
  private final @Nullable Leftovers steps;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long bytesInFlight;
  private Place sent;
  private Place acknowledged;

  private List<Change> changes = new ArrayList<>();
  private long bytes;
  private String stage = "";
  private int parts;
  private long sentNanos;

  /** Deletes of vertices with too many edges for one step, until the other ends have gone. */
  private final Set<Change> hubs = new LinkedHashSet<>();

  /**
   * @param place where the bookmark is
   * @param steps counts the parts if each applies at once. It is null if they are staged
   */
  Sender(Client client, String name, Place place, @Nullable Leftovers steps) {
    this.client = client;
    this.name = name;
    this.steps = steps;
    sent = place;
    acknowledged = place;
  }

  @Override
  public synchronized void accept(Change change) {
    long size = bytesOf(change);
    if (bytes + size > PART_BYTES) {
      flush();
    }
    changes.add(change);
    bytes += size;
  }

  /** Must come between the deletes of a copy and its rows. */
  synchronized void endDeletes() {
    if (steps != null) {
      flush();
      for (Change hub : hubs) {
        apply(List.of(hub), steps);
      }
    }
  }

  /** Sends what it has as a part. In steps, that has applied when this returns. */
  synchronized void flush() {
    if (!changes.isEmpty()) {
      sendPart();
    }
  }

  /** Keeps a stage from expiring while changes are slow to come, until the result is closed. */
  Repeater keepStage() {
    return new Repeater(QUIET_MILLIS, this::sendIfQuiet);
  }

  private synchronized void sendIfQuiet() {
    if (parts > 0 && System.nanoTime() - sentNanos > TimeUnit.MILLISECONDS.toNanos(QUIET_MILLIS)) {
      awaitRoom(); // A failure stays first in line, for the next caller to meet.
      sendPart();
    }
  }

  /** Sends the rest, with a change that moves the bookmark to {@code place}. */
  synchronized void finish(Change bookmark, Place place) {
    accept(bookmark);
    send(parts == 0 ? null : new Stage(stage, parts, true));
    Sent last = inFlight.removeLast();
    inFlight.add(new Sent(last.answer(), last.bytes(), place));
    sent = place;
    parts = 0;
  }

  /** Waits until another commit could go. It throws if one has failed. */
  synchronized void awaitRoom() {
    while (inFlight.size() >= MOST_IN_FLIGHT
        || (inFlight.size() > 1 && bytesInFlight > PART_BYTES)
        || (!inFlight.isEmpty() && inFlight.getFirst().answer().isDone())) {
      awaitOldest();
    }
  }

  synchronized void awaitAll() {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  /** Waits for all answers. If the graph was too full, it discards, and returns false. */
  synchronized boolean awaitAllUnlessFull() {
    try {
      awaitAll();
      return true;
    } catch (RuntimeException e) {
      if (!hasCode(e, ErrorCode.GRAPH_FULL)) {
        throw e;
      }
      discard();
      return false;
    }
  }

  /** Goes back to the last acknowledged place, once all that followed a refusal has ended too. */
  synchronized void discard() {
    inFlight.forEach(each -> each.answer().exceptionally(_ -> null).join());
    inFlight.clear();
    bytesInFlight = 0;
    changes = new ArrayList<>();
    bytes = 0;
    parts = 0;
    sent = acknowledged;
  }

  /** Where the bookmark is known to be, or to have been. */
  synchronized Place acknowledged() {
    return acknowledged;
  }

  private void sendPart() {
    if (parts == 0) {
      stage = UUID.randomUUID().toString();
    }
    send(steps != null ? null : new Stage(stage, parts++, false));
  }

  private void send(@Nullable Stage part) {
    CompletableFuture<?> answer = CompletableFuture.completedFuture(null);
    if (steps != null) {
      step(changes, steps);
    } else {
      awaitRoom();
      answer = commit(changes, part);
    }
    inFlight.add(new Sent(answer, bytes, null));
    bytesInFlight += bytes;
    changes = new ArrayList<>();
    bytes = 0;
    sentNanos = System.nanoTime();
  }

  /**
   * A step must not apply after one that failed, so each waits for its answer. Only the graph knows
   * how much a delete removes, so one that it finds too large goes again in halves.
   */
  private void step(List<Change> step, Leftovers counts) {
    try {
      apply(step, counts);
    } catch (RuntimeException e) {
      if (!isTooLarge(e)) {
        throw e;
      } else if (step.size() > 1) {
        step(step.subList(0, step.size() / 2), counts);
        step(step.subList(step.size() / 2, step.size()), counts);
      } else if (step.getFirst() instanceof Change.Delete) {
        hubs.addAll(step);
      } else {
        throw e;
      }
    }
  }

  /** The counts come first, since the bookmark that ends a copy replaces them. */
  private void apply(List<Change> step, Leftovers counts) {
    List<Change> all = new ArrayList<>(step);
    all.addFirst(Bookmark.count(name, sent, counts.countsAfter(step)));
    commit(all, null).join();
    counts.pass(step);
  }

  /** Writes a bookmark in place of an old one, or for null of none. */
  static void claim(Client client, String name, @Nullable Bookmark old, Bookmark claim) {
    List<Guard> guards = guardsAt(name, old == null ? null : old.place());
    if (old != null) {
      guards.add(old.hasSameLeftovers(name));
    }
    client.commit(new Commit(guards, List.of(claim.write(name)))).join();
  }

  private static List<Guard> guardsAt(String name, @Nullable Place place) {
    return new ArrayList<>(List.of(Bookmark.isAt(name, place), new Guard.Absent(HalfLoaded.MARK)));
  }

  static boolean isTooLarge(RuntimeException thrown) {
    return hasCode(thrown, ErrorCode.TOO_LARGE);
  }

  static boolean hasCode(RuntimeException thrown, ErrorCode code) {
    return AbreastException.find(thrown).filter(f -> f.code() == code).isPresent();
  }

  private CompletableFuture<?> commit(List<Change> all, @Nullable Stage part) {
    return client.commit(new Commit(guardsAt(name, sent), all).asPart(part));
  }

  private void awaitOldest() {
    Sent oldest = inFlight.getFirst();
    oldest.answer().join();
    bytesInFlight -= inFlight.removeFirst().bytes();
    if (oldest.place() != null) {
      acknowledged = oldest.place();
    }
  }

  /** About the size of its JSON. */
  static long bytesOf(Object part) {
    return switch (part) {
      case Change.Put put -> bytesOf(put.vertex()) + bytesOf(put.update());
      case Change.Delete delete -> bytesOf(delete.vertex());
      case Change.Link link ->
          bytesOf(link.edge().from()) + bytesOf(link.edge().to()) + bytesOf(link.update());
      case Change.Unlink(var edges) ->
          (edges.from() == null ? 0 : bytesOf(edges.from()))
              + (edges.to() == null ? 0 : bytesOf(edges.to()));
      case VertexId vertex -> 40 + bytesOf(vertex.label()) + bytesOf(vertex.id());
      case Update update -> {
        long sum = 0;
        for (var property : update.set().entrySet()) {
          Object value = property.getValue();
          sum += property.getKey().length() + (value == null ? 8 : bytesOf(value));
        }
        yield sum;
      }
      case List<?> list -> list.stream().mapToLong(Sender::bytesOf).sum();
      case String text -> 8 + 3L * text.length();
      default -> 32;
    };
  }
}
