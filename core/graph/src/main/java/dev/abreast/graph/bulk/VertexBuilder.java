package dev.abreast.graph.bulk;

import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.graph.tree.TreeBuilder;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Builds the records of one range of vertices, with their edge lists, from sorted {@link Entries}.
 */
final class VertexBuilder {
  private final Merge entries;
  private final CellWriter out;
  private final PropertyFold fold;
  private final boolean countsProperties;
  private final TreeBuilder list;
  private final TreeBuilder propertyTree;
  private final Int2ObjectMap<TreeBuilder> members = new Int2ObjectOpenHashMap<>();
  private final Entity record = new Entity();
  private final Bytes identity = new Bytes();
  private final Bytes field = new Bytes();
  private final Bytes property = new Bytes();
  private final Bytes propertyField = new Bytes();

  VertexBuilder(Input input, Merge entries, CellWriter out) {
    this.entries = entries;
    this.out = out;
    fold = new PropertyFold(input);
    countsProperties = input.names.propertyNames.size() > Names.PERMANENT;
    list = new TreeBuilder(out::addPart);
    propertyTree = new TreeBuilder(out::addPart);
  }

  /** Returns, by label, the leaves that the range gives to the tree of its vertices. */
  Int2ObjectMap<TreeBuilder> build() {
    while (entries.key() != Merge.END) {
      int vertex = Entries.vertex(entries.key());
      startRecord(vertex);
      while (entries.key() != Merge.END && Entries.vertex(entries.key()) == vertex) {
        addList(entries.key());
      }
      out.writeVertex(vertex, record.bytes);
    }
    members.values().forEach(TreeBuilder::endLeaf);
    out.flush();
    return members;
  }

  private void startRecord(int vertex) {
    identity.clear();
    fold.clear();
    for (; entries.key() == Entries.ofPut(vertex); entries.next()) {
      Bytes in = entries.payload();
      int from = in.skipSized();
      identity.write(in.data, from, in.at);
      fold.apply(in);
    }
    store(fold.finish(), Properties.MAX_BYTES_IN_VERTEX, record.start(identity));
    int label = identity.readVarint() - 1;
    members
        .computeIfAbsent(label, (int _) -> new TreeBuilder(out::addPart))
        .add(TreeNode.key(vertex, 0), field.clear());
    out.uses.get(Piece.LABELS).addTo(label, 1);
    out.size += LogicalSize.ofVertex(identity.length);
  }

  private void addList(long key) {
    long count = 0;
    for (; entries.key() == key; count++) {
      long subkey = entries.subkey();
      fold.clear();
      for (; entries.key() == key && entries.subkey() == subkey; entries.next()) {
        fold.apply(entries.payload());
      }
      Bytes properties = fold.finish();
      field.clear();
      if (properties.length > 0) {
        store(properties, Properties.MAX_BYTES_IN_LEAF, field);
      }
      list.add(subkey, field);
    }
    int code = Entries.code(key);
    if (list.fitsIn(EdgeLists.MAX_BYTES_IN_RECORD)) {
      EdgeLists.writeLeaf(code, list.leaf(), record.bytes);
      list.clear();
    } else {
      EdgeLists.writeRoot(code, list.finish(), record.bytes);
    }
    if (EdgeLists.isOutgoing(code)) {
      out.uses.get(Piece.TYPES).addTo(EdgeLists.typeOf(code), count);
      out.size += count * LogicalSize.EDGE_BYTES;
    }
  }

  /** Stores and counts the properties of a vertex or an edge, and appends their field. */
  private void store(Bytes properties, int maxBytesInField, Bytes owner) {
    out.size += properties.length;
    for (properties.seek(0); countsProperties && properties.hasMore(); ) {
      int number = Properties.skipOne(properties);
      if (number >= Names.PERMANENT) {
        out.uses.get(Piece.PROPERTIES).addTo(number, 1);
      }
    }
    if (properties.length <= Properties.MAX_BYTES_TOGETHER) {
      storeTogether(properties, maxBytesInField, owner);
      return;
    }
    for (properties.seek(0); properties.hasMore(); ) {
      int from = properties.at;
      int number = Properties.skipOne(properties);
      property.clear().write(properties.data, from, properties.at);
      storeTogether(property, Properties.MAX_BYTES_IN_LEAF, propertyField.clear());
      propertyTree.add(TreeNode.key(number, 0), propertyField);
    }
    Properties.writeTreeField(propertyTree.finish(), properties.length, owner);
  }

  private void storeTogether(Bytes properties, int maxBytesInField, Bytes owner) {
    if (properties.length > maxBytesInField) {
      Properties.writeCellField(out.addPart(properties), owner);
    } else {
      Properties.writeField(properties.data, 0, properties.length, owner);
    }
  }
}
