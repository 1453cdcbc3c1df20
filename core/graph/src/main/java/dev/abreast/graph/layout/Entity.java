package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import java.util.Arrays;

/**
 * A reusable copy of one record of {@link Entities}: a header, an identity that never changes, and
 * a body. A deleted entity keeps its identity, and has no body.
 */
public final class Entity {
  static final int MAX_HEADER_BYTES = 5;

  public final Bytes bytes = new Bytes();

  /** Starts a live record, to which the caller appends a body. */
  public Bytes start(Bytes identity) {
    return bytes.clear().writeVarint(identity.length * 2L + 1).write(identity);
  }

  public boolean isAlive() {
    return bytes.length > 0 && isAlive(bytes.data[0]);
  }

  public static boolean isAlive(byte firstOfRecord) {
    return (firstOfRecord & 1) != 0;
  }

  /** Whether this record of a graph's entities is a live vertex's. */
  public boolean isVertex() {
    return isAlive() && identity().readByte() != Edges.IDENTITY_MARK;
  }

  boolean isDeleted() {
    return bytes.length > 0 && !isAlive(bytes.data[0]);
  }

  void markDeleted() {
    bytes.length = body().at;
    bytes.data[0] = (byte) (bytes.data[0] & ~1);
  }

  /** The bytes, about to read the identity. */
  public Bytes identity() {
    bytes.seek(0).readVarint();
    return bytes;
  }

  public int identityLength() {
    return bytes.seek(0).readVarint() >>> 1;
  }

  /** The bytes, about to read the body. */
  public Bytes body() {
    int identityLength = identityLength();
    return bytes.seek(bytes.at + identityLength);
  }

  public boolean hasIdentity(Bytes identity) {
    return bytes.length > 0
        && bytes.seek(0).readVarint() >>> 1 == identity.length
        && Arrays.equals(
            bytes.data, bytes.at, bytes.at + identity.length, identity.data, 0, identity.length);
  }

  /** The {@link KeyedHash} of the identity. */
  public int identityHash() {
    int end = body().at;
    return KeyedHash.of(bytes.data, identity().at, end);
  }
}
