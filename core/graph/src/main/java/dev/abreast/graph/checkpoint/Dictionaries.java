package dev.abreast.graph.checkpoint;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import java.util.List;

/**
 * The content of a checkpoint's {@link Frames#NAMES}. Each name has its dictionary, its text, the
 * root of its members and its count, in order of number. From feature level 2, the graph's logical
 * size comes first, and each name ends with {@link Names.Entry#unusedSince}.
 */
public final class Dictionaries {
  private Dictionaries() {}

  /** Needs the writer's lock. */
  public static Bytes encode(Store store) {
    boolean isLevelTwo = store.level.atLeast(FeatureLevel.TWO);
    Bytes out = isLevelTwo ? new Bytes().writeVarint(store.size.bytes()) : new Bytes();
    List<Names> all = store.dictionaries();
    for (int dictionary = 0; dictionary < all.size(); dictionary++) {
      for (int number = 0; number < all.get(dictionary).acceptedSize(); number++) {
        Names.Entry entry = all.get(dictionary).get(number);
        out.writeByte(dictionary).writeSized(entry.utf8);
        out.writeVarint(entry.members).writeVarint(entry.count);
        if (isLevelTwo) {
          out.writeVarint(entry.unusedSince());
        }
      }
    }
    return out;
  }

  /** Takes a store whose cells are loaded. What {@code in} lacks is counted from them. */
  static void load(Bytes in, Store store) {
    boolean isLevelTwo = store.level.atLeast(FeatureLevel.TWO);
    long size = isLevelTwo ? in.readVarlong() : 0;
    List<Names> all = store.dictionaries();
    while (in.hasMore()) {
      Names names = all.get(in.readByte());
      String text = in.readString();
      int members = in.readVarint();
      long count = in.readVarlong();
      // At level 1, the checkpoint may come from a node that doesn't count property names.
      boolean isCounted = isLevelTwo || names.kind != store.propertyNames.kind;
      names.load(text, members, isCounted ? count : 0, isLevelTwo ? in.readVarlong() : 0);
    }
    all.forEach(Names::endLoading);
    if (isLevelTwo) {
      store.size.add(size - store.size.bytes());
    } else {
      Recount.take(store);
      store.propertyNames.endLoading();
    }
    store.size.endStep(true);
  }
}
