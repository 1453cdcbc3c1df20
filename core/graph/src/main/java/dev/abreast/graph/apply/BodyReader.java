package dev.abreast.graph.apply;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over an encoded body that has only puts and links, none with {@code if_exists}.
 * It gives names and vertices by their places in the body's lists.
 */
public final class BodyReader {
  private final EncodedCommit body = new EncodedCommit();
  private final EncodedEdges edge = new EncodedEdges();
  private int index;
  private int flags;
  private int vertex;
  private int propertiesLeft;
  private int nameAndKind;
  private int tag;
  private int payloadAt;

  /** Goes to before the first change of what {@link dev.abreast.graph.CommitCodec} wrote. */
  public BodyReader open(Bytes encoded) {
    body.openBody(encoded.data, 0);
    index = -1;
    propertiesLeft = 0;
    return this;
  }

  public int vertexCount() {
    return body.vertexCount;
  }

  public int changeCount() {
    return body.changeCount;
  }

  public String name(int place) {
    return body.name(place);
  }

  public Names.@Nullable Entry find(int place, Names names) {
    return body.find(place, names);
  }

  /** The place of a vertex's label among the names. */
  public int labelOf(int place) {
    return body.label(place);
  }

  public VertexId vertexId(int place) {
    return body.vertexId(place);
  }

  /** Writes a vertex's identity, which is empty if the dictionary lacks its label. */
  public Bytes identity(int place, Names labels, Bytes out) {
    Names.Entry label = body.find(body.label(place), labels);
    return label == null ? out.clear() : body.identity(place, label, out);
  }

  public boolean nextChange() {
    while (nextProperty()) {
      // The next change starts after them.
    }
    if (++index >= body.changeCount) {
      return false;
    }
    flags = body.in.readByte();
    int kind = flags & ~CommitFormat.REPLACE;
    BrokenInvariant.check(
        kind == CommitFormat.PUT || kind == CommitFormat.LINK, "a change is no plain put or link");
    if (isLink()) {
      edge.read(body.in);
    }
    vertex = isLink() ? edge.from : body.in.readVarint();
    propertiesLeft = body.in.readVarint();
    return true;
  }

  /** How many changes come before the current one. */
  public int index() {
    return index;
  }

  public boolean isLink() {
    return (flags & CommitFormat.KIND_MASK) == CommitFormat.LINK;
  }

  public boolean replaces() {
    return (flags & CommitFormat.REPLACE) != 0;
  }

  /** The vertex of a put, or the one at which a link starts. */
  public int vertex() {
    return vertex;
  }

  public int type() {
    return edge.type;
  }

  public int to() {
    return edge.to;
  }

  public boolean hasKey() {
    return !edge.hasEmptyKey();
  }

  /** Appends a link's key, after its length. */
  public Bytes writeKey(Bytes out) {
    return out.write(body.in.data, edge.keyAt, edge.keyEnd);
  }

  /** Goes to the next property that the current change sets, removes or adds to. */
  public boolean nextProperty() {
    if (propertiesLeft == 0) {
      return false;
    }
    propertiesLeft--;
    nameAndKind = body.in.readVarint();
    tag = body.in.readByte();
    payloadAt = body.in.at;
    Values.skip(tag, body.in);
    return true;
  }

  public int property() {
    return nameAndKind >>> 1;
  }

  public boolean isAddition() {
    return (nameAndKind & 1) != 0;
  }

  /** The {@linkplain Values tag} of the current property's value. */
  public int tag() {
    return tag;
  }

  public Bytes writePayload(Bytes out) {
    return out.write(body.in.data, payloadAt, body.in.at);
  }
}
