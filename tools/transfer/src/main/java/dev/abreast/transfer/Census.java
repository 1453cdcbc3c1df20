package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the CSV files of one import hold: labels with their ids, and edge types. */
final class Census {
  private static final int SAMPLED_IDS = 100;

  /** The vertices of one label. */
  private static final class Label {
    final HashBag ids = new HashBag();
    long integerIds;
    String lastStringId = "";

    /** The first few ids that could be of either type, as the type that they did not get. */
    final List<Object> twins = new ArrayList<>();
  }

  private final IdType defaultIdType;
  private final Map<String, IdType> idTypes;
  private final Map<String, Label> labels = new LinkedHashMap<>();
  private final Map<String, Set<String>> labelsByGroup =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, HashBag> edgesByType = new LinkedHashMap<>();

  Census(IdType defaultIdType, Map<String, IdType> idTypes) {
    this.defaultIdType = defaultIdType;
    this.idTypes = new HashMap<>(idTypes);
  }

  /** Notes that a file has vertices of a label, with ids in this column. */
  void declare(String label, Heading idColumn) {
    IdType.checkLength(label, "label", Limits.NAME_BYTES);
    labels.computeIfAbsent(label, _ -> new Label());
    for (String group : List.of("", label, idColumn.group())) {
      labelsByGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(label);
    }
    declareIdType(label, idColumn);
  }

  /** Takes up an id type that a heading states, unless the command line has given one. */
  void declareIdType(String label, Heading idColumn) {
    String option = idColumn.option("id-type");
    ValueType type = ValueType.named(option.isEmpty() ? idColumn.type() : option);
    if (type != null && defaultIdType == IdType.AUTO) {
      idTypes.putIfAbsent(label, type == ValueType.LONG ? IdType.INTEGER : IdType.STRING);
    }
  }

  Set<String> labels() {
    return labels.keySet();
  }

  /** The labels that an id of this group may have. A group that no file has is itself a label. */
  List<String> labelsOf(String group) {
    return List.copyOf(
        labelsByGroup.getOrDefault(group, group.isEmpty() ? Set.of() : Set.of(group)));
  }

  VertexId vertex(String label, String id) {
    return new VertexId(label, idTypes.getOrDefault(label, defaultIdType).parse(id));
  }

  /** The vertex with this id, which the files must have under just one of several labels. */
  VertexId vertex(List<String> candidates, String id) {
    if (candidates.size() == 1) {
      return vertex(candidates.getFirst(), id);
    }
    long hash = HashBag.hash(0, IdType.AUTO.parse(id));
    List<String> holders =
        candidates.stream().filter(label -> label(label).ids.contains(hash)).toList();
    if (holders.size() != 1) {
      throw new IllegalArgumentException(
          "the id %s is in %s; name the labels in the header, as in :START_ID(%s),:END_ID(%s)"
              .formatted(
                  shown(id),
                  holders.isEmpty() ? "none of the vertex files" : String.join(" and ", holders),
                  candidates.getFirst(),
                  candidates.getLast()));
    }
    return vertex(holders.getFirst(), id);
  }

  void count(VertexId vertex) {
    Label label = label(vertex.label());
    Object id = vertex.id();
    // A hash doesn't tell 17 from "17": within one label, an import has only one of them.
    Object plain =
        id instanceof String text && ValueType.isPlainInteger(text) ? Long.valueOf(text) : id;
    label.ids.add(HashBag.hash(0, plain));
    if (id instanceof String text) {
      label.lastStringId = text;
    } else {
      label.integerIds++;
    }
    if (plain instanceof Long && label.twins.size() < SAMPLED_IDS) {
      label.twins.add(id instanceof Long ? id.toString() : plain);
    }
  }

  void count(EdgeId edge) {
    long hash = HashBag.hash(0, edge.key());
    for (VertexId end : List.of(edge.from(), edge.to())) {
      hash = HashBag.hash(hash + end.label().hashCode(), end.id());
    }
    edgesByType
        .computeIfAbsent(
            IdType.checkLength(edge.type(), "edge type", Limits.NAME_BYTES), _ -> new HashBag())
        .add(hash);
  }

  /** Some of a label's ids in their other type: {@code "17"} where the import has 17. */
  List<Object> twins(String label) {
    return label(label).twins;
  }

  /** A line for each label and each edge type. */
  List<String> describe() {
    List<String> lines = new ArrayList<>();
    labels.forEach((name, label) ->
        lines.add(count(name, label.ids, "vertices", "id") + "; " + describeIds(label)));
    edgesByType.forEach((type, edges) -> lines.add(count(type, edges, "edges", "ends and key")));
    return lines;
  }

  private static String count(String name, HashBag rows, String things, String identity) {
    long duplicates = rows.duplicates();
    return "%s: %,d %s".formatted(name.replaceAll("\\p{Cc}", "?"), rows.size() - duplicates, things)
        + (duplicates == 0
            ? ""
            : " (%,d duplicate rows are merged into an earlier one with the same %s)"
                .formatted(duplicates, identity));
  }

  private static String describeIds(Label label) {
    long strings = label.ids.size() - label.integerIds;
    if (strings == 0 || label.integerIds == 0) {
      return strings == 0 ? "ids are integers" : "ids are strings";
    }
    return "%,d ids are integers and %,d are strings, such as %s (--id-type string makes them all strings)"
        .formatted(label.integerIds, strings, shown(label.lastStringId));
  }

  private Label label(String name) {
    return labels.computeIfAbsent(name, _ -> new Label());
  }
}
