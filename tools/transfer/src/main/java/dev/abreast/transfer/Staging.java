package dev.abreast.transfer;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.protocol.RequestJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a commit that is too large for one request into the parts of a staged commit. */
final class Staging {
  private static final int PART_BYTES = Limits.REQUEST_BYTES / 4;

  /** A client adds its key, its deadline and the like. */
  private static final int MOST_GUARD_BYTES = Limits.REQUEST_BYTES - (4 << 10);

  private Staging() {}

  /**
   * The commit itself if it is small. Only the guards of a stage's last part hold when its changes
   * apply, so that part has all of them.
   *
   * @throws AbreastException {@code too_large} if no request can hold the guards
   */
  static List<Commit> partsOf(Commit whole) {
    Commit last = new Commit(whole.guards(), List.of()).withJobSteps(whole.jobSteps());
    long bytes = RequestJson.encodeCommit(last).length;
    if (bytes > MOST_GUARD_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "its guards take over the %d MiB of a request".formatted(Limits.REQUEST_BYTES >> 20));
    }
    List<List<Change>> pieces = new ArrayList<>();
    long pieceBytes = PART_BYTES;
    for (Change change : whole.changes().stream().flatMap(Staging::divide).toList()) {
      int size = bytesOf(change);
      if (pieceBytes + size > PART_BYTES) {
        pieces.add(new ArrayList<>());
        pieceBytes = 0;
      }
      pieces.getLast().add(change);
      pieceBytes += size;
      bytes += size;
    }
    if (bytes <= PART_BYTES) {
      return List.of(whole);
    }
    String name = UUID.randomUUID().toString();
    List<Commit> parts = new ArrayList<>();
    for (List<Change> piece : pieces) {
      parts.add(new Commit(List.of(), piece).asPart(new Stage(name, parts.size(), false)));
    }
    parts.add(last.asPart(new Stage(name, parts.size(), true)));
    return parts;
  }

  /** An element may hold more than a request can, though none of its values does. */
  private static Stream<Change> divide(Change change) {
    return switch (change) {
      case Change.Put(var id, var update) when bytesOf(change) > PART_BYTES ->
          byProperty(update, one -> new Change.Put(id, one));
      case Change.Link(var id, var update) when bytesOf(change) > PART_BYTES ->
          byProperty(update, one -> new Change.Link(id, one));
      default -> Stream.of(change);
    };
  }

  private static Stream<Change> byProperty(Update update, Function<Update, Change> changeOf) {
    return update.set().keySet().stream()
        .map(name ->
            Collections.<String, @Nullable Object>singletonMap(name, update.set().get(name)))
        .map(set -> changeOf.apply(new Update(set, Map.of(), false, false, update.labels())));
  }

  private static int bytesOf(Change change) {
    return RequestJson.encodeCommit(Commit.of(change)).length;
  }
}
