package dev.abreast.graph.decide;

import java.util.ArrayList;
import java.util.List;

/**
 * A long commit that has stepped out of line, so that others may pass while it runs. The later
 * commits of its origin wait with it.
 */
final class Aside {
  final long origin;

  /** It runs once the commits below this number have applied, since it may well read them. */
  final long after;

  /** The long one, and then the others in order. */
  final List<Attempt> attempts = new ArrayList<>();

  boolean hasStarted;

  /** Whether it runs as of a time that is yet to come, since its first time has passed. */
  boolean hasAppointment;

  Aside(long origin, long after) {
    this.origin = origin;
    this.after = after;
  }
}
