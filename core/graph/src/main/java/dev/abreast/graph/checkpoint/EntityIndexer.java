package dev.abreast.graph.checkpoint;

import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Entities;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.memory.HashIndex;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;

/**
 * Works out what a checkpoint doesn't store of a table's entities: the hashes of their ids, the
 * owners of their lists and the types of their properties. Several threads each have a {@link
 * Worker} for the records that they load. Properties that lie in other cells may not have been
 * loaded yet, so those vertices are read again at the end.
 */
final class EntityIndexer {
  /** How many entities are added to the index together, so that their cache misses overlap. */
  private static final int BATCH = Scale.of(256, 2);

  private static final int CELLS_IN_STEP = Scale.of(1 << 14, 3);
  private static final int PAGES_IN_STEP = 256;

  private final Store store;
  private final Entities entities;
  private final HashIndex.Filling filling;
  private final CellSet postponed;

  EntityIndexer(Store store, Entities entities) {
    this.store = store;
    this.entities = entities;
    filling = entities.index.startFilling();
    postponed = new CellSet(entities.cells.limit());
  }

  /** To be called once every cell is loaded. It waits for all the tasks, earlier ones too. */
  void finish(Tasks tasks) {
    for (long cell = 1; cell < entities.cells.limit(); cell += CELLS_IN_STEP) {
      int from = (int) cell;
      int to = (int) Math.min(cell + CELLS_IN_STEP, entities.cells.limit());
      if (postponed.next(from, to) < to) {
        tasks.add(() -> new Worker().readPostponed(from, to));
      }
    }
    for (int page = 0; page < filling.pages(); page += PAGES_IN_STEP) {
      int first = page;
      tasks.add(() -> filling.count(first, Math.min(first + PAGES_IN_STEP, filling.pages())));
    }
    tasks.finishAll();
    filling.finish();
  }

  /** For one thread. */
  final class Worker {
    private final Entity entity = new Entity();
    private final EdgeLists lists = new EdgeLists(entity);
    private final TreeWalk walk = new TreeWalk();
    private final Properties properties = new Properties();
    private final CacheWarmer warmer = new CacheWarmer();
    private final int[] cells = new int[BATCH];
    private final int[] hashes = new int[BATCH];
    private int count;

    /** Takes a cell's record, which is in {@code [from, to)}. {@link #flush} must follow. */
    void add(int cell, byte[] source, int from, int to) {
      entity.bytes.clear().write(source, from, to);
      if (!entity.isAlive()) {
        return;
      }
      cells[count] = cell;
      hashes[count++] = entity.identityHash();
      if (entities == store.entities && entity.isVertex() && !noteVertex(false)) {
        postponed.add(cell);
      }
      if (count == BATCH) {
        flush();
      }
    }

    void flush() {
      for (int i = 0; i < count; i++) {
        entities.index.warm(hashes[i], warmer);
      }
      warmer.load(store.memory);
      for (int i = 0; i < count; i++) {
        filling.add(hashes[i], cells[i]);
      }
      count = 0;
    }

    private void readPostponed(int from, int to) {
      for (int cell = postponed.next(from, to); cell < to; cell = postponed.next(cell + 1, to)) {
        entities.read(cell, Cells.NEWEST, entity);
        noteVertex(true);
      }
    }

    /** Returns false, and leaves the rest, if it needs another cell and may not read that. */
    private boolean noteVertex(boolean hasParts) {
      if (!hasParts && Properties.passField(entity.body()) < 0) {
        return false;
      }
      properties.open(entity.body(), store.parts, Cells.NEWEST).noteIn(store.propertyTypes);
      for (lists.rewind(entity); lists.next(); ) {
        store.owners.note(lists.code, entity);
        if (lists.mayHaveProperties() && !noteEdges(hasParts)) {
          return false;
        }
      }
      return true;
    }

    private boolean noteEdges(boolean hasParts) {
      if (!hasParts && lists.root != 0) {
        return false;
      }
      for (lists.open(walk, store.parts, Cells.NEWEST, 0, TreeWalk.END); walk.next(); ) {
        // Each entry of a leaf that is not plain has a field.
        if (!hasParts && Properties.passField(walk.field()) < 0) {
          return false;
        }
        walk.properties(store.parts, Cells.NEWEST, properties).noteIn(store.propertyTypes);
      }
      return true;
    }
  }
}
