package dev.abreast.graph.checkpoint;

import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;

/**
 * Works out what a checkpoint of the first feature level lacks, by visiting all of the loaded
 * graph: its {@link LogicalSize}, and how often each property name is used.
 */
final class Recount {
  private final Store store;
  private final StoreSnapshot snapshot;
  private final Entity record = new Entity();
  private final EdgeLists lists = new EdgeLists(record);
  private final EdgeEnds ends = new EdgeEnds();
  private final TreeWalk walk = new TreeWalk();
  private final Properties properties = new Properties();

  private Recount(Store store) {
    this.store = store;
    snapshot = StoreSnapshot.ofWriter(store);
  }

  static void take(Store store) {
    Recount recount = new Recount(store);
    for (int cell = 1; cell < store.entities.cells.limit(); cell++) {
      recount.visit(cell);
    }
    store.size.add(store.types.totalCount() * LogicalSize.EDGE_BYTES);
  }

  private void visit(int cell) {
    if (store.entities.read(cell, Cells.NEWEST, record).isVertex()) {
      store.size.add(LogicalSize.ofVertex(record.identityLength()));
      count(properties.open(record.body(), store.parts, Cells.NEWEST));
      for (lists.rewind(record); lists.next(); ) {
        if (lists.isOutgoing()) {
          visitList();
        }
      }
    } else if (record.isAlive()) {
      ends.read(Edges.ofCell(cell), snapshot);
      store.size.add(LogicalSize.ofEdge(ends.type, ends.keyBytes()) - LogicalSize.EDGE_BYTES);
    }
  }

  private void visitList() {
    for (lists.open(walk, store.parts, Cells.NEWEST, 0, TreeWalk.END); walk.next(); ) {
      count(walk.properties(store.parts, Cells.NEWEST, properties));
    }
  }

  private void count(Properties found) {
    store.size.add(found.length());
    for (Bytes in = found.first(); in.at < found.end(); ) {
      Names.Entry name = store.propertyNames.get(Properties.skipOne(in));
      if (name.canBeFreed()) {
        store.propertyNames.count(name, 1);
      }
    }
  }
}
