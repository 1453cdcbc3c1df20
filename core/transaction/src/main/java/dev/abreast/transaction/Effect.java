package dev.abreast.transaction;

import java.util.List;

/** A compiled write. It deals with all rows, and returns those that go on. */
interface Effect {
  List<Row> apply(Run run, Writes writes, List<Row> rows);
}
