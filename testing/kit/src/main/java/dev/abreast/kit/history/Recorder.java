package dev.abreast.kit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Takes the events of a run, and gives each its time and its place in the record. */
public interface Recorder {
  void add(Event.Kind kind, int client, byte[] body);

  default void note(Event.Kind kind, int client, String text) {
    add(kind, client, text.getBytes(UTF_8));
  }
}
