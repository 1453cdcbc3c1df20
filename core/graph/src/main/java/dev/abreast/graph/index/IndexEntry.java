package dev.abreast.graph.index;

import dev.abreast.graph.memory.Bytes;
import java.util.Arrays;

/**
 * A reusable entry of an index, or a position between entries. Keys are compared as unsigned bytes,
 * as if zeros followed them without end, and then the vertices are.
 */
public final class IndexEntry {
  /** It never ends in a zero. */
  final Bytes key = new Bytes(16);

  int vertex;

  IndexEntry set(byte[] source, int from, int to, int ofVertex) {
    key.clear().write(source, from, to);
    return finish(ofVertex);
  }

  IndexEntry set(IndexEntry other) {
    return set(other.key.data, 0, other.key.length, other.vertex);
  }

  /** Starts the key with the high bytes of a number. */
  IndexEntry start(long unsigned, int bytes) {
    key.clear().writeLong(Long.reverseBytes(unsigned)).length = bytes;
    return this;
  }

  /** Puts the high bytes of a number before the key. */
  void prefix(long unsigned, int bytes) {
    byte[] rest = key.toArray();
    start(unsigned, bytes).key.write(rest, 0, rest.length);
    finish(vertex);
  }

  /** Makes an entry of a hash stand for an edge, whose handle follows in the key. */
  IndexEntry ofEdge(long edge) {
    while (key.length < Integer.BYTES) {
      key.writeByte(0);
    }
    key.writeLong(Long.reverseBytes(edge));
    return finish(0);
  }

  /** The edge that it stands for. */
  long edge() {
    return number(key.data, Integer.BYTES, key.length, Long.BYTES);
  }

  /** Call this once the key is written. */
  IndexEntry finish(int ofVertex) {
    while (key.length > 0 && key.data[key.length - 1] == 0) {
      key.length--;
    }
    vertex = ofVertex;
    return this;
  }

  /** Compares it with an entry whose key is in {@code [at, at + width)}. */
  int compareTo(byte[] other, int at, int width, int otherVertex) {
    byte[] own = key.data;
    int common = Math.min(width, key.length);
    int same = common > Long.BYTES ? Arrays.mismatch(own, 0, common, other, at, at + common) : 0;
    for (int i = same < 0 ? common : same; i < width; i++) {
      int order = (i < key.length ? own[i] & 0xFF : 0) - (other[at + i] & 0xFF);
      if (order != 0) {
        return order;
      }
    }
    return key.length > width ? 1 : Integer.compare(vertex, otherVertex);
  }

  int compareTo(IndexEntry other) {
    return compareTo(other.key.data, 0, other.key.length, other.vertex);
  }

  /** Up to eight bytes of a key as a number, from an offset on. */
  static long number(byte[] data, int from, int end, int bytes) {
    long number = 0;
    for (int at = from; at < from + bytes; at++) {
      number = (number << Byte.SIZE) | (at < end ? data[at] & 0xFF : 0);
    }
    return number;
  }
}
