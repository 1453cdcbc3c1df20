package dev.abreast.graph;

import dev.abreast.cypher.ast.KeyField;
import dev.abreast.transaction.Data;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an index files the vertices of a label by. Fields on {@link Axis#HASH} find equal values,
 * and leave out a vertex that lacks any. One on {@link Axis#RANK} has every vertex in order, with
 * those that lack the property last. Fields on {@link Axis#GROUP} before that one, or before one of
 * {@linkplain Terms#areStarts starts}, keep an order for each set of their values. Before any other
 * on {@link Axis#HASH}, its term is a part of that set. Any other two find the vertices in a box.
 *
 * @param isOfEdges whether it files the edges of a type instead, which it does only by equal values
 */
public record IndexDefinition(Name label, List<Field> fields, boolean isOfEdges) {
  public IndexDefinition(Name label, List<Field> fields) {
    this(label, fields, false);
  }

  /**
   * A property, or the id if that is null.
   *
   * @param terms other than the value itself only on {@link Axis#HASH} in the last field, or in one
   *     field on {@link Axis#GROUP}
   */
  public record Field(@Nullable Name property, Axis axis, Terms terms) {
    public Field(@Nullable Name property, Axis axis) {
      this(property, axis, Terms.VALUE);
    }

    /** The one that groups a label's vertices by a {@link KeyField}. */
    public static Field ofKey(String label, String key) {
      String other = KeyField.labelIn(key);
      return other != null
          ? new Field(Name.of(OtherLabels.property(label, other)), Axis.GROUP)
          : new Field(
              Name.ofAny(KeyField.propertyIn(key)),
              Axis.GROUP,
              KeyField.isOfElements(key) ? Terms.ELEMENTS : Terms.VALUE);
    }

    public @Nullable Object read(Snapshot graph, int vertex) {
      return property == null ? graph.id(vertex) : graph.vertexProperty(vertex, property);
    }
  }

  public static IndexDefinition ofValues(Name label, Name property) {
    return ofValues(label, property, Terms.VALUE);
  }

  public static IndexDefinition ofValues(Name label, Name property, Terms terms) {
    return new IndexDefinition(label, List.of(new Field(property, Axis.HASH, terms)));
  }

  public static IndexDefinition ofEdges(Name type, Name property) {
    return new IndexDefinition(type, List.of(new Field(property, Axis.HASH)), true);
  }

  /** About how many vertices or edges it goes through. */
  public long sizeIn(Estimates graph) {
    return isOfEdges ? graph.edges(label) : graph.vertices(label);
  }

  public Terms terms() {
    return fields.getLast().terms;
  }

  /** Whether any field has other terms than its value, so that a vertex may have many entries. */
  public boolean isOfTerms() {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).terms != Terms.VALUE) {
        return true;
      }
    }
    return false;
  }

  /** The index of one field among the vertices that share a value of a key, such as a tenant. */
  public static IndexDefinition prefixed(Name label, Name key, Field field) {
    boolean isOrdered = field.axis != Axis.HASH || field.terms.areStarts();
    return new IndexDefinition(
        label, List.of(new Field(key, isOrdered ? Axis.GROUP : Axis.HASH), field));
  }

  public static IndexDefinition ofOrder(Name label, @Nullable Name property) {
    return new IndexDefinition(label, List.of(new Field(property, Axis.RANK)));
  }

  /** The one that a commit's queries mean. */
  public static IndexDefinition of(Data.Index index) {
    Name label = Name.ofAny(index.label());
    if (!index.isOrdered()) {
      return ofValues(label, Name.ofAny(index.property()));
    }
    List<Field> fields = new ArrayList<>();
    index.groups().forEach(name -> fields.add(Field.ofKey(index.label(), name)));
    fields.add(new Field(index.isById() ? null : Name.ofAny(index.property()), Axis.RANK));
    return new IndexDefinition(label, List.copyOf(fields));
  }

  public boolean isOfValues() {
    return fields.getFirst().axis == Axis.HASH;
  }

  /** Whether it finds values or terms, with or without a prefix. */
  public boolean isForLookups() {
    return fields.getLast().axis == Axis.HASH;
  }

  /** Whether it finds vertices by a list of values, one for each field. */
  public boolean isOfTuples() {
    return isOfValues() && fields.size() > 1;
  }

  public boolean isOfOrder() {
    return !isForLookups() && !isOfBoxes();
  }

  public boolean isOfGroups() {
    return fields.getFirst().axis == Axis.GROUP;
  }

  public boolean isOfBoxes() {
    return fields.size() == 2 && !isOfGroups() && !isOfValues();
  }
}
