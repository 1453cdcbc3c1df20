package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.JobStep;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  private final Bookmark held;
  private final boolean isInSteps;
  private final boolean closesGraph;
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
   * @param held the bookmark as the graph has it
   * @param isInSteps whether each part applies at once. Otherwise they are staged
   * @param closesGraph whether its own job does
   */
  Sender(Client client, String name, Bookmark held, boolean isInSteps, boolean closesGraph) {
    this.client = client;
    this.name = name;
    this.held = held;
    this.isInSteps = isInSteps;
    this.closesGraph = closesGraph;
    sent = held.place();
    acknowledged = sent;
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
    if (isInSteps) {
      flush();
      for (Change hub : hubs) {
        commit(List.of(hub), null, List.of()).join();
      }
    }
  }

  /** Notes in the job what the next steps may write. */
  synchronized void keep(Footprint footprint) {
    commit(List.of(), null, List.of(Bookmark.keep(name, footprint))).join();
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

  /** Sends the rest, and moves the bookmark to {@code place}, with news for its state. */
  void finish(Place place, Map<String, ? extends @Nullable Object> news) {
    finish(Bookmark.move(name, place, news), place);
  }

  /** Sends the rest of a copy, and puts the bookmark that says that it is whole. */
  synchronized void finishCopy(Bookmark whole) {
    if (isInSteps) {
      flush();
    }
    changes.add(StatusVertex.put(name, whole));
    finish(whole.put(name), whole.place());
  }

  private synchronized void finish(JobStep move, Place place) {
    awaitRoom();
    noteSent(commit(changes, parts == 0 ? null : new Stage(stage, parts, true), List.of(move)));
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
    if (isInSteps) {
      step(changes);
      noteSent(CompletableFuture.completedFuture(null));
      return;
    }
    if (parts == 0) {
      stage = UUID.randomUUID().toString();
    }
    awaitRoom();
    noteSent(commit(changes, new Stage(stage, parts++, false), List.of()));
  }

  private void noteSent(CompletableFuture<?> answer) {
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
  private void step(List<Change> step) {
    try {
      commit(step, null, List.of()).join();
    } catch (RuntimeException e) {
      if (!isTooLarge(e)) {
        throw e;
      } else if (step.size() > 1) {
        step(step.subList(0, step.size() / 2));
        step(step.subList(step.size() / 2, step.size()));
      } else if (step.getFirst() instanceof Change.Delete) {
        hubs.addAll(step);
      } else {
        throw e;
      }
    }
  }

  static boolean isTooLarge(RuntimeException thrown) {
    return hasCode(thrown, ErrorCode.TOO_LARGE);
  }

  static boolean hasCode(RuntimeException thrown, ErrorCode code) {
    return AbreastException.find(thrown).filter(f -> f.code() == code).isPresent();
  }

  private CompletableFuture<?> commit(List<Change> all, @Nullable Stage part, List<JobStep> steps) {
    Guard isThere = StatusVertex.isThere(name, sent);
    List<Guard> guards =
        closesGraph ? List.of(isThere) : List.of(isThere, new Guard.Absent(HalfLoaded.MARK));
    return client.commit(
        new Commit(guards, all)
            .asPart(part)
            .withJobSteps(steps)
            .withJobSteps(List.of(held.isAt(name, sent))));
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
