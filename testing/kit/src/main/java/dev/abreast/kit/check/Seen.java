package dev.abreast.kit.check;

import dev.abreast.kit.history.Event;

/**
 * An event, and what the record before it tells.
 *
 * @param position its place in the record
 * @param node the URL that its client last opened
 * @param newestRevision the highest revision in any earlier acknowledgement, result or push
 * @param acknowledgedRevision the highest in any earlier acknowledgement
 */
public record Seen(
    Event event, long position, String node, long newestRevision, long acknowledgedRevision) {
  /** Stands for what a test knows by other means than the record. */
  public static final Seen UNRECORDED =
      new Seen(new Event(Event.Kind.FAULT, Event.NOBODY, 0, new byte[0]), -1, "", 0, 0);

  /** The end of a report on a breach. */
  String describe() {
    String who = client() == Event.NOBODY ? "" : ", client " + client() + " on " + node;
    return position < 0
        ? ""
        : "%n  at %.3f s%s: %s".formatted(millis() / 1000.0, who, event.text());
  }

  int client() {
    return event.client();
  }

  long millis() {
    return event.millis();
  }
}
