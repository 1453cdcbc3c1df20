package dev.abreast.graph.store;

import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.ReusedProperties;

/** A thread's reusable copy of one vertex, as of one position in one store. */
final class VertexCopy {
  final Entity record = new Entity();
  final ReusedProperties properties = new ReusedProperties();
  private final EdgeLists lists = new EdgeLists(record);

  /** Whether {@link #properties} views those of the record. */
  boolean hasProperties;

  private long store;
  private long position;
  private int cell = Snapshot.NONE;

  boolean isOf(int vertex, StoreSnapshot snapshot) {
    return cell == vertex
        && position == snapshot.position
        && store == snapshot.store.serial
        && vertex != Snapshot.NONE;
  }

  /** Its record has been read. */
  void standFor(int vertex, StoreSnapshot snapshot) {
    store = snapshot.store.serial;
    position = snapshot.position;
    cell = vertex;
  }

  /** Its record, which is about to be overwritten. */
  Entity vacate() {
    cell = Snapshot.NONE;
    hasProperties = false;
    return record;
  }

  /** Its edge lists, before the first. */
  EdgeLists lists() {
    return lists.rewind(record);
  }
}
