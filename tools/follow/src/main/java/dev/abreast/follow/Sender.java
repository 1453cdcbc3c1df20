package dev.abreast.follow;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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

  private record Sent(CompletableFuture<?> answer, long bytes, @Nullable Place place) {}

  private final Client client;
  private final String name;
  private final boolean inSteps;
  private final Deque<Sent> inFlight = new ArrayDeque<>();
  private long bytesInFlight;
  private @Nullable Place sent;
  private @Nullable Place acknowledged;

  private List<Change> changes = new ArrayList<>();
  private long bytes;
  private String stage = "";
  private int parts;

  /**
   * @param place where the bookmark is, or null if there is none
   * @param inSteps whether each part applies at once, instead of being staged
   */
  Sender(Client client, String name, @Nullable Place place, boolean inSteps) {
    this.client = client;
    this.name = name;
    this.inSteps = inSteps;
    sent = place;
    acknowledged = place;
  }

  @Override
  public void accept(Change change) {
    long size = bytesOf(change);
    if (bytes + size > PART_BYTES && !changes.isEmpty()) {
      if (parts == 0) {
        stage = UUID.randomUUID().toString();
      }
      send(inSteps ? null : new Stage(stage, parts++, false));
    }
    changes.add(change);
    bytes += size;
  }

  /** Sends the rest, with a change that moves the bookmark to {@code place}. */
  void finish(Change bookmark, Place place) {
    accept(bookmark);
    send(parts == 0 ? null : new Stage(stage, parts, true));
    Sent last = inFlight.removeLast();
    inFlight.add(new Sent(last.answer(), last.bytes(), place));
    sent = place;
    parts = 0;
  }

  /** Waits until another commit could go. It throws if one has failed. */
  void awaitRoom() {
    while (inFlight.size() >= MOST_IN_FLIGHT
        || (inFlight.size() > 1 && bytesInFlight > PART_BYTES)
        || (!inFlight.isEmpty() && inFlight.getFirst().answer().isDone())) {
      awaitOldest();
    }
  }

  void awaitAll() {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  /** Where the bookmark is known to be, or to have been. */
  Place acknowledged() {
    return Objects.requireNonNull(acknowledged);
  }

  private void send(@Nullable Stage part) {
    // A step must not apply after one that failed, and the bookmark doesn't move between steps.
    if (inSteps) {
      awaitAll();
    } else {
      awaitRoom();
    }
    List<Guard> guards = List.of(Bookmark.isAt(name, sent));
    inFlight.add(new Sent(client.commit(new Commit(guards, changes).asPart(part)), bytes, null));
    bytesInFlight += bytes;
    changes = new ArrayList<>();
    bytes = 0;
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
  private static long bytesOf(Object part) {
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
