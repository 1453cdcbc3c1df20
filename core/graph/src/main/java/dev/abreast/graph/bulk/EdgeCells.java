package dev.abreast.graph.bulk;

import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Gives a cell to each edge that can't be packed, and then makes {@link Entries} of its links.
 * Those come sorted as outgoing entries, but with a hash of the edge's key in place of its cell,
 * and with the sized key before the edit.
 */
final class EdgeCells {
  private final RunWriter entries;
  private final CellWriter out;
  private final Entity record = new Entity();
  private final Bytes identity = new Bytes();

  // The edges so far that have the current ends, type and hash.
  private final Bytes keys = new Bytes();
  private final IntArrayList cells = new IntArrayList();

  EdgeCells(RunWriter entries, CellWriter out) {
    this.entries = entries;
    this.out = out;
  }

  void assign(Merge links) {
    while (links.key() != Merge.END) {
      long list = links.key();
      long subkey = links.subkey();
      int to = TreeNode.high(subkey);
      keys.clear();
      cells.clear();
      for (; links.key() == list && links.subkey() == subkey; links.next()) {
        Bytes in = links.payload();
        int cell = cellOf(list, to, in);
        entries.add(list, TreeNode.key(to, cell)).write(in.data, in.at, in.length);
      }
    }
    entries.flush();
    out.flush();
  }

  /** Reads a key, and creates its edge unless an earlier link has. */
  private int cellOf(long list, int to, Bytes in) {
    int sizeAt = in.at;
    int keyAt = in.skipSized();
    keys.seek(0);
    for (int i = 0; i < cells.size(); i++) {
      int knownAt = keys.skipSized();
      if (Arrays.equals(keys.data, knownAt, keys.at, in.data, keyAt, in.at)) {
        return cells.getInt(i);
      }
    }
    int from = Entries.vertex(list);
    int code = Entries.code(list);
    int type = EdgeLists.typeOf(code);
    int cell =
        out.addEntity(
            record.start(
                Edges.startIdentity(from, type, to, identity).write(in.data, sizeAt, in.at)));
    out.size += LogicalSize.ofEdge(type, in.at - keyAt) - LogicalSize.EDGE_BYTES;
    entries.add(Entries.ofList(to, EdgeLists.reverse(code)), TreeNode.key(from, cell));
    keys.write(in.data, sizeAt, in.at);
    cells.add(cell);
    return cell;
  }
}
