package dev.abreast.protocol;

import dev.abreast.model.Change;
import dev.abreast.model.MemoryCharge;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Writes a {@code changed} message a change at a time, so that no revision is held as objects. */
public final class FeedWriter {
  private final JsonGenerator out;

  FeedWriter(JsonGenerator out) {
    this.out = out;
  }

  /**
   * The message that holds what {@code revisions} writes.
   *
   * @throws dev.abreast.model.AbreastException {@code too_large} past the limit of a push
   */
  public static byte[] message(long id, MemoryCharge charge, Consumer<FeedWriter> revisions) {
    return JsonOutput.object(
        charge,
        out -> {
          out.writeStringProperty("op", "changed");
          JsonOutput.id(out, id);
          new FeedWriter(out).revisions(revisions);
        });
  }

  void revisions(Consumer<FeedWriter> revisions) {
    out.writeArrayPropertyStart("revisions");
    revisions.accept(this);
    out.writeEndArray();
  }

  /** Adds a revision. {@code changes} must give each of them to its argument. */
  public void revision(
      long revision, long timeMillis, long mark, Consumer<Consumer<Change>> changes) {
    ResponseJson.stamp(out.writeStartObject(), revision, timeMillis);
    JsonOutput.optional(out, "mark", mark);
    out.writeArrayPropertyStart("do");
    changes.accept(change -> CommitWriter.change(out, change));
    out.writeEndArray().writeEndObject();
  }

  /** The length of the message so far. */
  public long length() {
    return JsonOutput.length(out);
  }
}
