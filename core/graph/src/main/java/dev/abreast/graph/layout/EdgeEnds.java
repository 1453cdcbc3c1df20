package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.StoreSnapshot;

/** A reusable copy of what an edge's handle stands for. */
public final class EdgeEnds {
  private final Entity record = new Entity();

  public int from;
  public int type;
  public int to;

  /** The edge's cell, or 0. */
  public int cell;

  public EdgeEnds read(long edge, StoreSnapshot snapshot) {
    cell = Edges.cell(edge);
    if (cell == 0) {
      from = Edges.packedFrom(edge);
      type = Edges.packedType(edge);
      to = Edges.packedTo(edge);
    } else {
      Bytes identity = snapshot.identity(cell, snapshot.read(cell, record), true);
      identity.readByte();
      from = identity.readVarint();
      type = identity.readVarint();
      to = identity.readVarint();
    }
    return this;
  }

  /** May be called once after {@link #read}. */
  public String key() {
    return cell == 0 ? "" : record.bytes.readString();
  }
}
