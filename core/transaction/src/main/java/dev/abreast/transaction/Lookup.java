package dev.abreast.transaction;

import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled {@link Move.Seek}. It binds every vertex for which the seek's condition holds or
 * fails, and leaves that to be tested later.
 */
final class Lookup implements Pattern.Step {
  private final Node node;
  private final @Nullable String label;

  /** Null if it goes by id. */
  private final @Nullable Index index;

  private final @Nullable Index finer;

  private final boolean isList;
  private final Term key;
  private final Rest rest;

  /** If it finds many vertices, it asks for the {@code finer} index. */
  Lookup(Move.Seek seek, @Nullable Index finer, Rest rest, Terms terms) {
    node = new Node(seek.node());
    index = seek.isById() ? null : seek.index();
    label = seek.index().label().intern();
    this.finer = finer;

    isList = seek.isList();
    key = terms.of(seek.key());
    this.rest = rest;
  }

  Lookup(Move.SeekInAnyLabel seek, Rest rest, Terms terms) {
    node = new Node(seek.node());
    label = null;
    index = null;
    finer = null;
    isList = seek.isList();
    key = terms.of(seek.key());
    this.rest = rest;
  }

  @Override
  public void take(Matcher matcher) {
    Reader reader = matcher.reader;
    List<?> keys = index == null || reader.has(index) ? keys(matcher) : null;
    if (keys == null || (label == null && reader.prefersScanToIds(keys.size()))) {
      matcher.bindEach(node, reader.vertices(label), rest);
    } else {
      matcher.bindEach(node, find(keys, matcher), rest);
    }
  }

  /** Null if the condition would fail for every vertex. */
  private @Nullable List<?> keys(Matcher matcher) {
    try {
      Object value = matcher.run.weighed(key, matcher.row);
      if (value == null) {
        return List.of();
      }
      return isList ? Lists.orNull(value) : List.of(value);
    } catch (QueryError _) {
      return null;
    }
  }

  private List<Vertex> find(List<?> keys, Matcher matcher) {
    Reader reader = matcher.reader;
    List<Vertex> vertices = new ArrayList<>(matcher.exemptAt(node));
    for (int i = 0; i < keys.size(); i++) {
      Object value = keys.get(i);
      if (index == null) {
        reader.lookUp(label, value, vertices);
      } else if (value != null) {
        reader.lookUp(index, value, finer, vertices);
      }
    }
    if (index != null) {
      vertices.addAll(reader.carrying(index.label()));
    }
    return vertices.size() > 1 ? distinctInOrder(vertices) : vertices;
  }

  private static List<Vertex> distinctInOrder(List<Vertex> vertices) {
    vertices.sort(Reader::compare);
    List<Vertex> distinct = new ArrayList<>(vertices.size());
    for (Vertex vertex : vertices) {
      if (distinct.isEmpty() || !distinct.getLast().id().equals(vertex.id())) {
        distinct.add(vertex);
      }
    }
    return distinct;
  }
}
