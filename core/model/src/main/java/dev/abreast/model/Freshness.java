package dev.abreast.model;

/** Which revisions a read accepts. */
public sealed interface Freshness {
  long DEFAULT_WAIT_MILLIS = 2000;

  /** At least every revision acknowledged anywhere before the request was sent. */
  record Latest() implements Freshness {}

  /** This revision or a later one. */
  record AtLeast(long revision) implements Freshness {}

  /** This revision and no other. */
  record Exactly(long revision) implements Freshness {}
}
