package dev.abreast.graph;

/** A reusable copy of what an edge's handle stands for. */
final class EdgeEnds {
  private final Entity record = new Entity();

  int from;
  int type;
  int to;

  /** The edge's cell, or 0. */
  int cell;

  EdgeEnds read(long edge, StoreSnapshot snapshot) {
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
  String key() {
    return cell == 0 ? "" : record.bytes.readString();
  }
}
