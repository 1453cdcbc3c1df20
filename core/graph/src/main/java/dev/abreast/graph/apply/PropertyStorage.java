package dev.abreast.graph.apply;

import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.tree.TreeEditor;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.version.Cells;

/** Puts {@link Properties} in a field, a cell or a tree. Each field it returns is overwritten. */
final class PropertyStorage {
  private final Cells parts;
  private final TreeEditor tree;
  private final Bytes field = new Bytes();

  PropertyStorage(Cells parts) {
    this.parts = parts;
    tree = new TreeEditor(parts);
  }

  /** Stores {@code [from, to)} in one piece. It uses or frees {@code oldCell}, unless that is 0. */
  Bytes together(byte[] properties, int from, int to, int oldCell, int maxBytesInField) {
    field.clear();
    if (to - from > maxBytesInField) {
      int cell = oldCell != 0 ? oldCell : parts.allocate();
      parts.write(cell, properties, from, to - from);
      return Properties.writeCellField(cell, field);
    }
    if (oldCell != 0) {
      parts.free(oldCell);
    }
    return Properties.writeField(properties, from, to, field);
  }

  /** Stores all of {@code properties} in a new tree, and frees {@code oldCell} unless it is 0. */
  Bytes apart(Bytes properties, int oldCell) {
    if (oldCell != 0) {
      parts.free(oldCell);
    }
    int root = parts.allocate();
    for (properties.seek(0); properties.hasMore(); ) {
      int from = properties.at;
      set(root, Properties.skipOne(properties), properties.data, from, properties.at);
    }
    return fieldOfTree(root, properties.length);
  }

  Bytes fieldOfTree(int root, int length) {
    return Properties.writeTreeField(root, length, field.clear());
  }

  /** Makes {@code [from, to)} a property of a tree, or removes the property if that is empty. */
  void set(int root, int number, byte[] property, int from, int to) {
    long key = TreeNode.key(number, 0);
    TreeNode leaf = tree.seek(root, key);
    int index = leaf.search(key);
    if (!leaf.holds(index, key)) {
      leaf.insert(index, key);
    }
    int oldCell = leaf.propertyCell(index);
    leaf.setField(index, together(property, from, to, oldCell, Properties.MAX_BYTES_IN_LEAF));
    if (from == to) {
      leaf.remove(index, index + 1);
    }
    tree.save();
  }

  /** Frees a tree that holds just {@code properties}. */
  void free(int root, Bytes properties) {
    for (properties.seek(0); properties.hasMore(); ) {
      set(root, Properties.skipOne(properties), properties.data, 0, 0);
    }
    parts.free(root);
  }
}
