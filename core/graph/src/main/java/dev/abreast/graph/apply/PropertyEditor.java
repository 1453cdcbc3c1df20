package dev.abreast.graph.apply;

import static dev.abreast.graph.layout.Values.DOUBLE;
import static dev.abreast.graph.layout.Values.INTEGER;
import static dev.abreast.graph.layout.Values.NULL;
import static dev.abreast.graph.layout.Values.TAG_BITS;
import static dev.abreast.graph.layout.Values.TAG_MASK;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Keys;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.PropertyChange;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Works out the {@link Properties} that an update leaves, and which of them it changed. Of those
 * that are kept apart, it reads and writes only the ones that the update names.
 */
final class PropertyEditor implements PropertyChange {
  private static final int NO_MORE = Integer.MAX_VALUE;

  /** Properties stay in a tree while they are longer than this. The digest depends on it. */
  private static final int MAX_SHORT_BYTES = Properties.MAX_BYTES_TOGETHER / 2;

  /** From feature level 5, a replace is charged for each label that it keeps past these. */
  private static final int FREE_LABELS = 256;

  /** A label is short, but going through it takes as long as copying many bytes does. */
  private static final int BYTES_A_LABEL = 64;

  private final Store store;
  private final PropertyStorage storage;
  private final RewriteMeter rewrites;

  /** The old properties, or of those in a tree the ones that are edited. */
  private Properties before = new Properties();

  private final Bytes fromTree = new Bytes();
  private final Properties fromTreeView = new Properties();

  /** What becomes of {@link #before}. */
  private final Bytes result = new Bytes();

  private final Properties resultView = new Properties();

  /** The length of all the properties after the update. */
  private int length;

  /** Whether the old properties are long enough to be in a tree. */
  private boolean wasLong;

  /** If they are, three ints for each that changed: its number, and its bounds in the result. */
  private final IntArrayList changed = new IntArrayList();

  /** The numbers of all that changed, in order. */
  private final IntArrayList altered = new IntArrayList();

  /** The mask of what changed, as the digest has it: by number alone. */
  private long numberBits;

  /** Each edit's property number, over where the edit starts in the commit: sets sort first. */
  private long[] edits = new long[8];

  /** Whether a replace leaves the properties that stand for labels. */
  private boolean keepsLabels;

  /** How many labels the last replace went through. */
  private int keptLabels;

  private int editCount;
  private int nextEdit;
  private Bytes source = new Bytes(0);

  PropertyEditor(Store store, RewriteMeter rewrites) {
    this.rewrites = rewrites;
    this.store = store;
    storage = new PropertyStorage(store.parts);
  }

  /** Passes over the properties that {@code in} is about to read. */
  static void skip(Bytes in) {
    for (int count = in.readVarint(); count > 0; count--) {
      in.readVarint();
      Values.skip(in.readByte(), in);
    }
  }

  /**
   * Applies the update that the commit is about to read, and returns the mask of what it changed.
   *
   * @throws Refusal if it adds to something else than a number, or overflows
   */
  long apply(EncodedCommit commit, boolean replace, Properties old) {
    readEdits(commit);
    keepsLabels = store.level.atLeast(FeatureLevel.TWO);
    int resumeAt = source.at;
    long mask = merge(replace, old);
    source.seek(resumeAt);
    // A replace goes through all labels, even if it changes nothing, and no request pays for them.
    if (keptLabels > FREE_LABELS && store.level.atLeast(FeatureLevel.FIVE)) {
      rewrites.charge((keptLabels - FREE_LABELS) * BYTES_A_LABEL);
    }
    Properties.requireFitting(length);
    return mask;
  }

  /** Gives back the room that long values took. */
  void release() {
    fromTree.release();
    result.release();
  }

  /** Drops all properties, and returns their mask. */
  long clear(Properties old) {
    keepsLabels = false;
    editCount = 0;
    return merge(true, old);
  }

  @Override
  public boolean alters(int number) {
    return Arrays.binarySearch(altered.elements(), 0, altered.size(), number) >= 0;
  }

  @Override
  public Properties after() {
    return resultView.wrap(result);
  }

  /** Folds the update into a hash, which no layout enters. */
  long addToDigest(long digest) {
    if (!wasLong) {
      return Hashes.combine(digest + numberBits, result.hash());
    }
    long hash = Hashes.combine(digest, length);
    for (int i = 0; i < changed.size(); i += 3) {
      long property = Hashes.of(result.data, changed.getInt(i + 1), changed.getInt(i + 2));
      hash = Hashes.combine(hash + changed.getInt(i), property);
    }
    return hash;
  }

  /** Stores the result in place of {@code old}, and returns the field that its owner must hold. */
  Bytes store(Properties old, int maxBytesInField) {
    rewrites.charge(
        Math.max(old.length() - length, Math.min(old.length(), Properties.MAX_BYTES_TOGETHER)));
    store.size.add(length - old.length());
    if (old.root() != 0) {
      return storeInTree(old, maxBytesInField);
    }
    return length > Properties.MAX_BYTES_TOGETHER && isLong(length)
        ? storage.apart(result, old.cell())
        : storage.together(result.data, 0, length, old.cell(), maxBytesInField);
  }

  private Bytes storeInTree(Properties old, int maxBytesInField) {
    for (int i = 0; i < changed.size(); i += 3) {
      storage.set(
          old.root(), changed.getInt(i), result.data, changed.getInt(i + 1), changed.getInt(i + 2));
    }
    if (isLong(length)) {
      return storage.fieldOfTree(old.root(), length);
    }
    old.copyFromTree(0, Integer.MAX_VALUE, fromTree.clear());
    storage.free(old.root(), fromTree);
    return storage.together(fromTree.data, 0, length, 0, maxBytesInField);
  }

  private boolean isLong(int bytes) {
    return bytes > MAX_SHORT_BYTES && store.level.atLeast(FeatureLevel.TWO);
  }

  private void readEdits(EncodedCommit commit) {
    source = commit.in;
    int count = source.readVarint();
    if (count > edits.length) {
      edits = new long[count];
    }
    editCount = 0;
    for (int i = 0; i < count; i++) {
      int editAt = source.at;
      int place = source.readVarint() >>> 1;
      int tag = source.readByte();
      Values.skip(tag, source);
      Names.Entry name = commit.find(place, store.propertyNames);
      if (name == null && tag != NULL) {
        name = store.propertyNames.add(commit.name(place));
      }
      if (name != null) {
        store.propertyNames.reserve(name);
        edits[editCount++] = TreeNode.key(name.number, editAt);
      }
    }
    if (editCount > 1) {
      Arrays.sort(edits, 0, editCount);
    }
  }

  /** Of properties in a tree, those that the edits concern. */
  private Properties pick(boolean replace, Properties old) {
    fromTree.clear();
    if (replace) {
      old.copyFromTree(0, Integer.MAX_VALUE, fromTree);
    }
    for (int i = 0; i < editCount && !replace; i++) {
      int number = TreeNode.high(edits[i]);
      if (i == 0 || number != TreeNode.high(edits[i - 1])) {
        old.copyFromTree(number, number, fromTree);
      }
    }
    return fromTreeView.wrap(fromTree);
  }

  @SuppressWarnings("ReferenceEquality") // Under G1, storing a reference costs a memory fence.
  private long merge(boolean replace, Properties old) {
    Properties edited = old.root() == 0 ? old : pick(replace, old);
    if (before != edited) {
      before = edited;
    }
    wasLong = isLong(old.length());
    long mask = mergeIntoResult(replace);
    length = old.length() - before.length() + result.length;
    return mask;
  }

  private long mergeIntoResult(boolean replace) {
    result.clear();
    changed.clear();
    altered.clear();
    nextEdit = 0;
    numberBits = 0;
    keptLabels = 0;
    long mask = 0;
    Bytes in = before.first();
    while (in.at < before.end() || nextEdit < editCount) {
      if (!replace) {
        keepUpTo(nextEditNumber(), in);
        if (nextEdit == editCount) {
          break;
        }
      }
      int oldFrom = in.at;
      int header = oldFrom < before.end() ? in.readVarint() : NO_MORE;
      int number = Math.min(header >>> TAG_BITS, nextEditNumber());
      if (number == header >>> TAG_BITS) {
        Values.skip(header & TAG_MASK, in);
      } else {
        in.seek(oldFrom);
      }
      int from = result.length;
      boolean edited =
          replace && !(keepsLabels && store.propertyNames.get(number).otherLabel != null);
      if (!edited) {
        result.write(in.data, oldFrom, in.at);
        keptLabels += replace && oldFrom < in.at ? 1 : 0;
      }
      for (; nextEditNumber() == number; nextEdit++) {
        edit(number, from);
        edited = true;
      }
      if (edited && !Arrays.equals(in.data, oldFrom, in.at, result.data, from, result.length)) {
        mask |= noteChange(number, oldFrom < in.at, from);
      }
    }
    return mask;
  }

  /** Copies the old properties below this number as one run. */
  private void keepUpTo(int number, Bytes in) {
    int from = in.at;
    int to = number == NO_MORE ? before.end() : from;
    for (; to < before.end(); to = in.at) {
      int header = in.readVarint();
      if (header >>> TAG_BITS >= number) {
        break;
      }
      Values.skip(header & TAG_MASK, in);
    }
    result.write(in.seek(to).data, from, to);
  }

  /** Notes that the property from {@code from} to the result's end changed, and returns its bit. */
  private long noteChange(int number, boolean existed, int from) {
    numberBits |= Keys.bit(number);
    altered.add(number);
    if (wasLong) {
      changed.add(number);
      changed.add(from);
      changed.add(result.length);
    }
    Names.Entry name = store.propertyNames.get(number);
    if (existed != (from < result.length) && name.canBeFreed()) {
      store.propertyNames.count(name, existed ? -1 : 1);
    }
    return name.bit;
  }

  private int nextEditNumber() {
    return nextEdit < editCount ? TreeNode.high(edits[nextEdit]) : NO_MORE;
  }

  /** Applies the next edit to the last property of the result, which starts at {@code from}. */
  private void edit(int number, int from) {
    boolean isAddition = (source.seek((int) edits[nextEdit]).readVarint() & 1) != 0;
    int tag = source.readByte();
    if (isAddition) {
      add(number, from, tag);
    } else if (tag == NULL) {
      result.length = from;
    } else {
      int payloadAt = source.at;
      Values.skip(tag, source);
      restart(number, from, tag).write(source.data, payloadAt, source.at);
    }
  }

  private void add(int number, int from, int addendTag) {
    boolean isAbsent = from == result.length;
    int tag = isAbsent ? INTEGER : result.seek(from).readVarint() & TAG_MASK;
    String name = store.propertyNames.get(number).name.text();
    if (tag != INTEGER && tag != DOUBLE) {
      throw Sums.notANumber(name);
    }
    if (tag == INTEGER && addendTag == INTEGER) {
      long value = isAbsent ? 0 : Values.readInteger(result);
      long sum = Sums.ofIntegers(value, Values.readInteger(source), name);
      Values.writeInteger(sum, restart(number, from, INTEGER));
    } else {
      double value = isAbsent ? 0 : readNumber(tag, result);
      double sum = Sums.ofDoubles(value, readNumber(addendTag, source), name);
      Values.writeDouble(sum, restart(number, from, DOUBLE));
    }
  }

  private static double readNumber(int tag, Bytes in) {
    return tag == INTEGER ? (double) Values.readInteger(in) : Values.readDouble(in);
  }

  private Bytes restart(int number, int from, int tag) {
    store.propertyTypes.note(number, tag);
    result.length = from;
    return result.writeVarint((long) number << TAG_BITS | tag);
  }
}
