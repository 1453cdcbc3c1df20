package dev.abreast.graph.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.store.StoreSnapshot;

/** A reusable copy of what an edge's handle stands for. */
public final class EdgeEnds {
  private final Entity record = new Entity();

  public int from;
  public int type;
  public int to;

  /** The edge's cell, or 0. */
  public int cell;

  // Where the key's text is in the record.
  private int keyFrom;
  private int keyTo;

  public EdgeEnds read(long edge, StoreSnapshot snapshot) {
    cell = Edges.cell(edge);
    if (cell == 0) {
      from = Edges.packedFrom(edge);
      type = Edges.packedType(edge);
      to = Edges.packedTo(edge);
      keyTo = keyFrom = 0;
    } else {
      Bytes identity = snapshot.identity(cell, snapshot.read(cell, record), true);
      identity.readByte();
      from = identity.readVarint();
      type = identity.readVarint();
      to = identity.readVarint();
      keyFrom = identity.skipSized();
      keyTo = identity.at;
    }
    return this;
  }

  public String key() {
    return cell == 0 ? "" : new String(record.bytes.data, keyFrom, keyBytes(), UTF_8);
  }

  public int keyBytes() {
    return keyTo - keyFrom;
  }

  public int keyHash() {
    return KeyedHash.of(record.bytes.data, keyFrom, keyTo);
  }
}
