package dev.abreast.graph;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.util.List;

/** Builds a store from what {@link Checkpoint} wrote. */
final class CheckpointLoader {
  /** How many entities are added to the index together, so that their cache misses overlap. */
  private static final int BATCH = 256;

  private final Frames frames = new Frames();
  private final ReadableByteChannel channel;
  private final Entity entity = new Entity();
  private final Bytes names = new Bytes();

  final Store store;
  private final RetryTable retries;
  private final long clockMillis;
  private final long ownEmptyCommits;
  private final List<Cells> tables;

  /** Reads the header. */
  CheckpointLoader(ReadableByteChannel channel, GraphOptions options) throws IOException {
    this.channel = channel;
    frames.readStart(channel);
    Bytes header = frames.read(channel);
    Head head = Checkpoint.readHead(header);
    clockMillis = header.readLong();
    long ageMillis = header.readLong();
    long leaderTimeMillis = header.readLong();
    ownEmptyCommits = header.readLong();
    store = new Store(options, head, header.intAt(header.at));
    retries = new RetryTable(store, ageMillis, leaderTimeMillis);
    tables = List.of(store.entities.cells, store.parts, retries.writers.cells);
    for (Cells cells : tables) {
      cells.growTo(header.readInt());
      cells.keepHistory(false);
    }
  }

  /** Reads the rest, and returns the writer of the finished store. */
  Writer load() throws IOException {
    for (boolean more = true; more; ) {
      Bytes frame = frames.read(channel);
      switch (frame.readByte()) {
        case Frames.NAMES -> names.write(frame.data, frame.at, frame.length);
        case Frames.OUTCOMES -> retries.outcomes.append(frame.data, frame.at, frame.length);
        case Frames.CELLS -> loadCells(frame);
        case Frames.END -> more = false;
        default -> throw new IOException("the checkpoint has a frame of an unknown kind");
      }
    }
    loadNames();
    index(store.entities);
    index(retries.writers);
    retries.indexOutcomes();
    for (Cells cells : tables) {
      cells.collectEmptyCells();
      cells.keepHistory(true);
    }
    Writer writer = new Writer(store, retries, clockMillis);
    writer.ownEmptyCommits.set(ownEmptyCommits);
    return writer;
  }

  private void loadCells(Bytes frame) {
    while (frame.hasMore()) {
      long cellAndTable = frame.readVarlong();
      int table = (int) cellAndTable & 3;
      int from = frame.skipSized();
      // A loaded graph has no history, so nobody can ask about what was deleted.
      if (table != Cells.ENTITIES || Entity.isAlive(frame.data[from])) {
        tables.get(table).write((int) (cellAndTable >>> 2), frame.data, from, frame.at - from);
      }
    }
  }

  private void loadNames() {
    List<Names> dictionaries = store.dictionaries();
    while (names.hasMore()) {
      Names dictionary = dictionaries.get(names.readByte());
      Names.Entry entry = dictionary.add(names.readString(), names.readVarint());
      dictionary.count(entry, names.readVarlong());
    }
    dictionaries.forEach(dictionary -> dictionary.endStep(true));
  }

  private void index(Entities entities) {
    CacheWarmer warmer = new CacheWarmer();
    int[] cells = new int[BATCH];
    int[] hashes = new int[BATCH];
    for (int cell = 1; cell < entities.cells.limit(); ) {
      int count = 0;
      for (; count < BATCH && cell < entities.cells.limit(); cell++) {
        if (entities.read(cell, Cells.NEWEST, entity).isAlive()) {
          cells[count] = cell;
          hashes[count] = entity.identityHash();
          entities.index.warm(hashes[count++], warmer);
        }
      }
      warmer.load(store.memory);
      for (int i = 0; i < count; i++) {
        entities.index.add(hashes[i], cells[i]);
      }
    }
  }
}
