package dev.abreast.graph.bulk;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.apply.BodyReader;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.tree.TreeNode;
import java.util.List;

/**
 * Turns one stretch of the input into {@link Entries}. A link of an edge that needs a cell goes to
 * {@link EdgeCells} first.
 */
final class EntryLister {
  private final Input input;
  private final VertexNumbers.Reader vertices;
  private final RunWriter entries;
  private final RunWriter linksWithCells;
  private final Edits edits;
  private final Bytes name = new Bytes();

  EntryLister(
      Input input, VertexNumbers.Reader vertices, RunWriter entries, RunWriter linksWithCells) {
    this.input = input;
    this.vertices = vertices;
    this.entries = entries;
    this.linksWithCells = linksWithCells;
    edits = new Edits(input.names.propertyNames);
  }

  void list(List<Input.Placed> stretch) {
    input.read(stretch, this::listPiece);
    entries.flush();
    linksWithCells.flush();
  }

  private void listPiece(Input.Placed piece, BodyReader body) {
    vertices.open(piece, body);
    while (body.nextChange()) {
      if (body.isLink()) {
        link(body, piece.firstChange() + body.index());
      } else {
        put(body, piece.firstChange() + body.index());
      }
    }
  }

  private void put(BodyReader body, long change) {
    name.clear();
    if (vertices.find(body.vertex()) == VertexNumbers.MISSING) {
      body.identity(body.vertex(), input.names.labels, name);
    }
    Bytes payload = entries.add(Entries.ofPut(vertices.put(body.vertex())), 0);
    edits.write(body, change, payload.writeVarint(name.length).write(name));
  }

  private void link(BodyReader body, long change) {
    int from = vertices.find(body.vertex());
    int to = vertices.find(body.to());
    if (from == VertexNumbers.MISSING || to == VertexNumbers.MISSING) {
      int missing = from == VertexNumbers.MISSING ? body.vertex() : body.to();
      input.refuse(change, Refusal.ofMissing(body.vertexId(missing)));
      return;
    }
    int type = requireNonNull(body.find(body.type(), input.names.types)).number;
    int code = EdgeLists.code(type, Direction.OUT);
    long list = Entries.ofList(from, code);
    if (!body.hasKey() && Edges.canPack(from, type, to)) {
      edits.write(body, change, entries.add(list, TreeNode.key(to, 0)));
      entries.add(Entries.ofList(to, EdgeLists.reverse(code)), TreeNode.key(from, 0));
    } else {
      int hash = KeyedHash.of(body.writeKey(name.clear())) & Integer.MAX_VALUE;
      edits.write(body, change, linksWithCells.add(list, TreeNode.key(to, hash)).write(name));
    }
  }
}
