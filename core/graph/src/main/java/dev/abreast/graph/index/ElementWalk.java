package dev.abreast.graph.index;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Goes through the vertices of one label or the edges of one type, a slice at a time. Each slice
 * may be of a newer revision, so it keeps its place by keys. It comes to every element that is
 * there all along, and moves past one only after its visit.
 */
public final class ElementWalk {
  private final Name name;
  private final boolean isOfEdges;
  private final TreeWalk members = new TreeWalk();
  private final Cursor edges = new Cursor();
  private int nextLabel;
  private long nextMember;
  private long nextEdge;
  private int edgesOf = Snapshot.NONE;

  public ElementWalk(Name name, boolean isOfEdges) {
    this.name = name;
    this.isOfEdges = isOfEdges;
  }

  /** Goes on while it may, which it asks at each vertex and edge, and says if it has ended. */
  public boolean proceed(StoreSnapshot graph, BooleanSupplier mayGoOn, LongConsumer visitor) {
    return isOfEdges ? visitType(graph, mayGoOn, visitor) : visitLabel(graph, mayGoOn, visitor);
  }

  private boolean visitLabel(StoreSnapshot graph, BooleanSupplier mayGoOn, LongConsumer visitor) {
    Names.Entry label = graph.store.labels.find(name);
    if (label == null) {
      return true;
    }
    members.open(graph.store.parts, label.members, graph.position, nextMember, TreeWalk.END);
    for (int fetched = 0; mayGoOn.getAsBoolean(); nextMember = members.key() + 1) {
      if (!members.next()) {
        return true;
      }
      if (fetched-- == 0) {
        fetched = members.keysAhead();
        graph.prefetchVertices(members, Integer.SIZE);
      }
      visitor.accept(TreeNode.high(members.key()));
    }
    return false;
  }

  private boolean visitType(StoreSnapshot graph, BooleanSupplier mayGoOn, LongConsumer visitor) {
    Names.Entry known = graph.store.types.find(name);
    for (; known != null && nextLabel < graph.store.labels.acceptedSize(); nextLabel++) {
      Names.Entry label = graph.store.labels.get(nextLabel);
      members.open(graph.store.parts, label.members, graph.position, nextMember, TreeWalk.END);
      while (members.next()) {
        nextMember = members.key();
        if (!visitEdges(graph, TreeNode.high(nextMember), known, mayGoOn, visitor)) {
          return false;
        }
      }
      nextMember = 0;
    }
    return true;
  }

  private boolean visitEdges(
      StoreSnapshot graph,
      int vertex,
      Names.Entry known,
      BooleanSupplier mayGoOn,
      LongConsumer visitor) {
    nextEdge = vertex == edgesOf ? nextEdge : 0;
    edgesOf = vertex;
    edges.openList(
        graph, vertex, EdgeLists.code(known.number, Direction.OUT), nextEdge, TreeWalk.END);
    while (mayGoOn.getAsBoolean()) {
      if (!edges.next()) {
        return true;
      }
      visitor.accept(edges.edge());
      nextEdge = TreeNode.key(edges.vertex(), Edges.cell(edges.edge())) + 1;
    }
    return false;
  }
}
