package dev.abreast.graph.apply;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the plain changes and guards of an {@link EncodedCommit} back. */
final class ChangeReader {
  private ChangeReader() {}

  /** The change that the commit is about to read. */
  static Change next(EncodedCommit commit) {
    int flags = commit.in.readByte();
    return switch (flags & CommitFormat.KIND_MASK) {
      case CommitFormat.PUT ->
          new Change.Put(commit.vertexId(commit.in.readVarint()), update(commit, flags));
      case CommitFormat.DELETE -> new Change.Delete(commit.vertexId(commit.in.readVarint()));
      case CommitFormat.LINK -> {
        EdgePattern edge = edges(commit);
        yield new Change.Link(
            new EdgeId(
                requireNonNull(edge.from()),
                edge.type(),
                requireNonNull(edge.to()),
                requireNonNull(edge.key())),
            update(commit, flags));
      }
      default -> new Change.Unlink(edges(commit));
    };
  }

  /** The guard whose flags the commit has just read. */
  static Guard plainGuard(int flags, EncodedCommit commit) {
    Target target =
        (flags & CommitFormat.OF_EDGES) != 0
            ? edges(commit)
            : commit.vertexId(commit.in.readVarint());
    Map<String, @Nullable Object> with = update(commit, 0).set();
    return (flags & CommitFormat.MUST_EXIST) != 0
        ? new Guard.Exists(target, with)
        : new Guard.Absent(target);
  }

  private static EdgePattern edges(EncodedCommit commit) {
    EncodedEdges edges = new EncodedEdges();
    edges.read(commit.in);
    return new EdgePattern(
        edges.from == EncodedEdges.ANY ? null : commit.vertexId(edges.from),
        commit.name(edges.type),
        edges.to == EncodedEdges.ANY ? null : commit.vertexId(edges.to),
        edges.keyAt == EncodedEdges.ANY ? null : edges.key(commit));
  }

  private static Update update(EncodedCommit commit, int flags) {
    Map<String, @Nullable Object> set = new HashMap<>();
    Map<String, Number> add = new HashMap<>();
    Map<String, Boolean> labels = new HashMap<>();
    for (int count = commit.in.readVarint(); count > 0; count--) {
      int place = commit.in.readVarint();
      int tag = commit.in.readByte();
      String name = commit.name(place >>> 1);
      Object value = tag == Values.NULL ? null : Values.read(tag, commit.in);
      String label = OtherLabels.labelIn(name);
      if (label != null) {
        labels.put(label, value != null);
      } else if ((place & 1) != 0) {
        add.put(name, (Number) requireNonNull(value));
      } else {
        set.put(name, value);
      }
    }
    return new Update(
        set,
        add,
        (flags & CommitFormat.REPLACE) != 0,
        (flags & CommitFormat.IF_EXISTS) != 0,
        labels);
  }
}
