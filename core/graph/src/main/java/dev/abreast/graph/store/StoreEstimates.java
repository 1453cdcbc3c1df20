package dev.abreast.graph.store;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Estimates;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import org.jspecify.annotations.Nullable;

/** Reads estimates from the counts and trees of a store. */
record StoreEstimates(StoreSnapshot at) implements Estimates {
  @Override
  public int sampleVertex(Name label, long seed) {
    Names.Entry known = at.store.labels.find(label);
    long key =
        known == null
            ? TreeWalk.END
            : Scratch.ofThread()
                .estimateWalk
                .sample(at.store.parts, known.members, at.position, seed);
    return key == TreeWalk.END ? Snapshot.NONE : TreeNode.high(key);
  }

  @Override
  public long degree(int vertex, @Nullable Name type, Direction direction) {
    Names.Entry known = type == null ? null : at.find(at.store.types, type);
    if (type != null && known == null) {
      return 0;
    }
    Scratch scratch = Scratch.ofThread();
    long degree = 0;
    VertexCopy copy = at.load(vertex, scratch);
    for (EdgeLists lists = copy.lists(); lists.next(); ) {
      if (lists.code == EdgeLists.code(known == null ? lists.type() : known.number, direction)) {
        degree +=
            lists.root == 0
                ? copy.record.bytes.data[lists.treeAt] & TreeNode.MAX_COUNT
                : scratch.estimateWalk.estimateSize(at.store.parts, lists.root, at.position);
      }
    }
    return degree;
  }

  @Override
  public long vertices(@Nullable Name label) {
    return count(at.store.labels, label);
  }

  @Override
  public long edges(@Nullable Name type) {
    return count(at.store.types, type);
  }

  private static long count(Names names, @Nullable Name name) {
    if (name == null) {
      return names.totalCount();
    }
    Names.Entry known = names.find(name);
    return known == null ? 0 : known.count;
  }
}
