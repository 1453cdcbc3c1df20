package dev.abreast.server.page;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a member looks for a name which the graph doesn't have. That is no error, since the
 * data may come later, but it is more often a slip of the hand.
 *
 * @param kind {@code label}, {@code type} or {@code property}
 * @param nearest the most similar name of that kind, or null if none is at all similar
 */
public record Notice(
    String member, String kind, String name, @Nullable String nearest, String message) {
  /** The answer to {@code POST /v1/notices}. */
  public record Answer(List<Notice> notices) {}
}
