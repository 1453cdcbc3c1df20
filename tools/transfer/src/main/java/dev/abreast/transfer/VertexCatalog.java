package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The vertices in the CSV files of one import: their labels, and the ids of each. */
final class VertexCatalog {
  private static final int SAMPLED_IDS = 100;

  /** The vertices of one label. */
  private static final class Label {
    final HashBag ids = new HashBag();

    /** The ids again, by the id space that their heading names. */
    final Map<String, HashBag> idsBySpace = new HashMap<>();

    long integerIds;
    String lastStringId = "";

    /** The first few ids that could be of either type, as the type that they did not get. */
    final List<Object> twins = new ArrayList<>();
  }

  private final IdType defaultIdType;
  private final Map<String, IdType> givenIdTypes;
  private final Map<String, IdType> idTypes;
  private final Map<String, Label> labels = new LinkedHashMap<>();
  private final Map<String, Set<String>> labelsByGroup =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> names = new LinkedHashSet<>();
  private final boolean skipsDuplicates;
  private boolean hasIdLikeNull;

  // The labels of which some id has been read as each type.
  private final Set<String> withIntegerIds = new HashSet<>();
  private final Set<String> withStringIds = new HashSet<>();

  VertexCatalog(Import.Rules rules) {
    defaultIdType = rules.idType();
    givenIdTypes = rules.idTypes();
    idTypes = new HashMap<>(rules.idTypes());
    skipsDuplicates = rules.skipDuplicateVertices();
  }

  /** Notes that a file has vertices with these labels, which are known by the first. */
  void declare(List<String> labelNames, IdColumns ids) {
    String label = IdType.checkLength(labelNames.getFirst(), "label", Limits.NAME_BYTES);
    label(label);
    names.addAll(labelNames);
    Stream.concat(Stream.of("", ids.first().group()), labelNames.stream())
        .forEach(
            group -> labelsByGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(label));
    declareIdType(label, ids);
  }

  /** As for a vertex's heading, unless the label's own files have settled its id type. */
  void declareEndType(String label, IdColumns ids) {
    if (!labels.containsKey(label)) {
      declareIdType(label, ids);
    }
  }

  /** Takes up an id type that a heading states, unless the command line has given one. */
  private void declareIdType(String label, IdColumns ids) {
    IdType stated = ids.isComposite() ? IdType.STRING : IdType.of(ids.first());
    if (!ids.isComposite()
        && (stated == IdType.AUTO || defaultIdType != IdType.AUTO || idTypes.containsKey(label))) {
      return;
    }
    boolean isString = stated == IdType.STRING;
    if ((isString ? withIntegerIds : withStringIds).contains(label)) {
      throw new IllegalArgumentException(
          "%s makes the ids of %s %s, but an earlier file has some as %s; pass --id-type %2$s=string or %2$s=integer"
              .formatted(
                  shown(ids.first().text()),
                  TextFile.plain(label),
                  isString ? "strings" : "integers",
                  isString ? "integers" : "strings"));
    }
    idTypes.put(label, stated);
  }

  /** Whether the command line says that the label's ids are strings. */
  boolean isToldStrings(String label) {
    return givenIdTypes.getOrDefault(label, defaultIdType) == IdType.STRING;
  }

  Set<String> labels() {
    return names;
  }

  /** The labels that an id of this group may have. A group that no file has is itself a label. */
  List<String> labelsOf(String group) {
    return List.copyOf(
        labelsByGroup.getOrDefault(group, group.isEmpty() ? Set.of() : Set.of(group)));
  }

  VertexId vertex(String label, String id) {
    Object parsed = idTypes.getOrDefault(label, defaultIdType).parse(id);
    (parsed instanceof String ? withStringIds : withIntegerIds).add(label);
    return new VertexId(label, parsed);
  }

  /** The vertex with this id, or null if the files have it under none of several labels. */
  @Nullable VertexId vertex(List<String> candidates, String id) {
    if (candidates.size() == 1) {
      return vertex(candidates.getFirst(), id);
    }
    long hash = hashOfId(id);
    List<String> holders =
        candidates.stream().filter(label -> label(label).ids.contains(hash)).toList();
    if (holders.size() > 1) {
      throw new IllegalArgumentException(
          "the id %s is in %s; name the labels in the header, as in :START_ID(%s),:END_ID(%s)"
              .formatted(
                  shown(id), String.join(" and ", holders), holders.getFirst(), holders.getLast()));
    }
    return holders.isEmpty() ? null : vertex(holders.getFirst(), id);
  }

  /** Whether a foreign key names no vertex. Null is also a surname, so the files may have it. */
  boolean isNothing(List<String> candidates, String id) {
    return Column.isNothing(id)
        && !(isLikeNull(id) && candidates.stream().anyMatch(label -> has(new VertexId(label, id))));
  }

  boolean hasIdLikeNull() {
    return hasIdLikeNull;
  }

  private static boolean isLikeNull(String id) {
    return id.equalsIgnoreCase("NULL") && !id.equals("NULL");
  }

  boolean has(VertexId vertex) {
    Label label = labels.get(vertex.label());
    return label != null && label.ids.contains(hashOfId(vertex.id()));
  }

  /** Whether an end names one id space of its label, and the files have its id in another. */
  boolean isInOtherSpace(VertexId vertex, String space) {
    Label label = labels.get(vertex.label());
    if (label == null
        || label.idsBySpace.size() < 2
        || space.equalsIgnoreCase(vertex.label())
        || label.idsBySpace.keySet().stream().noneMatch(space::equalsIgnoreCase)) {
      return false;
    }
    long hash = hashOfId(vertex.id());
    return label.idsBySpace.entrySet().stream()
        .anyMatch(
            other -> !other.getKey().equalsIgnoreCase(space) && other.getValue().contains(hash));
  }

  /** {@code space} is the name in {@code :ID(...)}, or empty. */
  void count(VertexId vertex, String space) {
    Label label = label(vertex.label());
    Object id = vertex.id();
    long hash = hashOfId(id);
    label.ids.add(hash);
    if (!space.isEmpty()) {
      label.idsBySpace.computeIfAbsent(space, _ -> new HashBag()).add(hash);
      label.idsBySpace.forEach((other, ids) -> {
        if (!other.equals(space) && ids.contains(hash)) {
          throw new IllegalArgumentException(
              "the id %s is in both :ID(%s) and :ID(%s), which would be one %s; give each a label of its own"
                  .formatted(shown(id.toString()), other, space, vertex.label()));
        }
      });
    }
    if (id instanceof String text) {
      label.lastStringId = text;
      hasIdLikeNull |= isLikeNull(text);
    } else {
      label.integerIds++;
    }
    if (label.twins.size() < SAMPLED_IDS && plain(id) instanceof Long number) {
      label.twins.add(id instanceof Long ? id.toString() : number);
    }
  }

  /** After all rows have been counted. */
  boolean hasDuplicatesToSkip() {
    return skipsDuplicates && labels.values().stream().anyMatch(label -> label.ids.hasRepeats());
  }

  /** Is called once for each row, in order, after all have been counted. */
  boolean isDuplicate(VertexId vertex) {
    return label(vertex.label()).ids.next(hashOfId(vertex.id())) > 1;
  }

  /** A hash doesn't tell 17 from "17": within one label, an import has only one of them. */
  private static long hashOfId(Object id) {
    return HashBag.hash(0, plain(id));
  }

  private static Object plain(Object id) {
    return id instanceof String text && ValueType.isPlainInteger(text) ? Long.valueOf(text) : id;
  }

  /** Some of a label's ids in their other type: {@code "17"} where the import has 17. */
  List<Object> twins(String label) {
    return labels.containsKey(label) ? label(label).twins : List.of();
  }

  /** A line for each label. */
  List<String> describe() {
    String fate = skipsDuplicates ? "skipped for" : "merged into";
    List<String> lines = new ArrayList<>();
    labels.forEach((name, label) -> {
      long duplicates = label.ids.duplicates();
      lines.add(
          "%s: %,d vertices%s; %s"
              .formatted(
                  TextFile.plain(name),
                  label.ids.size() - duplicates,
                  aside(
                      duplicates,
                      "duplicate rows are " + fate + " an earlier one with the same id"),
                  describeIds(label)));
    });
    return lines;
  }

  /** A remark in brackets on some rows, unless there are none. */
  static String aside(long rows, String remark) {
    return rows == 0 ? "" : " (%,d %s)".formatted(rows, remark);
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
