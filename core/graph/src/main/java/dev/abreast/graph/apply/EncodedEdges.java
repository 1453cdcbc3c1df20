package dev.abreast.graph.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.memory.Bytes;

/** A reusable reader of an edge or an edge pattern in an {@link EncodedCommit}. */
final class EncodedEdges {
  /** In the place of an end or a key that is open. */
  static final int ANY = -1;

  // Places in the commit's lists.
  int from;
  int type;
  int to;

  /** Where the sized key starts in the commit. */
  int keyAt;

  int keyEnd;
  private int keyTextAt;

  void read(Bytes in) {
    int open = in.readByte();
    from = (open & CommitFormat.ANY_FROM) != 0 ? ANY : in.readVarint();
    type = in.readVarint();
    to = (open & CommitFormat.ANY_TO) != 0 ? ANY : in.readVarint();
    keyAt = (open & CommitFormat.ANY_KEY) != 0 ? ANY : in.at;
    keyTextAt = keyAt == ANY ? in.at : in.skipSized();
    keyEnd = in.at;
  }

  boolean isOneEdge() {
    return from != ANY && to != ANY && keyAt != ANY;
  }

  boolean hasEmptyKey() {
    return keyTextAt == keyEnd;
  }

  int keyBytes() {
    return keyEnd - keyTextAt;
  }

  String key(EncodedCommit commit) {
    return new String(commit.in.data, keyTextAt, keyEnd - keyTextAt, UTF_8);
  }

  /** As a client writes it: {@code [["Load",5],"ON",null]}. */
  String describe(EncodedCommit commit) {
    return "["
        + (from == ANY ? null : commit.vertexId(from))
        + ",\""
        + commit.name(type)
        + "\","
        + (to == ANY ? null : commit.vertexId(to))
        + (hasEmptyKey() ? "]" : ",\"" + key(commit) + "\"]");
  }
}
