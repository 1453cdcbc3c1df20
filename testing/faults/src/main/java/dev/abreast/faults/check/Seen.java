package dev.abreast.faults.check;

import dev.abreast.faults.history.Event;

/**
 * An event, and what the record before it tells.
 *
 * @param position its place in the record
 * @param node the URL that its client last opened
 * @param newestRevision the highest revision in any earlier acknowledgement, result or push
 * @param acknowledgedRevision the highest in any earlier acknowledgement
 */
record Seen(
    Event event, long position, String node, long newestRevision, long acknowledgedRevision) {
  int client() {
    return event.client();
  }

  long millis() {
    return event.millis();
  }
}
