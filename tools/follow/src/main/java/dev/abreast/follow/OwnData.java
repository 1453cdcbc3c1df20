package dev.abreast.follow;

import dev.abreast.follow.Footprint.EdgeKind;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Refuses a new copy, before it changes anything, if it would destroy data of the user's own. */
record OwnData(GraphReader graph, String follower) {
  static final String OPTION = "--recopy --delete-own-data";

  /**
   * @param labels those that the last copy, whole or not, may have written under
   */
  void requireSafe(Bookmark last, List<String> labels, Footprint earlier, Footprint next) {
    requireNoSurplus(last, labels);
    for (String label : labels) {
      if (!next.has(label)) {
        requireBare(label, earlier);
      } else if (earlier.has(label)) {
        List<String> added = new ArrayList<>(next.propertiesOf(label));
        added.removeAll(earlier.propertiesOf(label));
        requireUnset(label, added);
      }
    }
    for (EdgeKind kind : earlier.plus(next).within(labels).edgeKinds()) {
      requireSafe(kind, earlier, next);
    }
  }

  /** An edge loses all its properties if its kind goes, and else those that become columns. */
  private void requireSafe(EdgeKind kind, Footprint earlier, Footprint next) {
    boolean goes = !next.edgeKinds().contains(kind);
    List<String> copied = earlier.propertiesOf(kind);
    List<String> written = next.propertiesOf(kind);
    if (!goes && copied.containsAll(written)) {
      return;
    }
    for (String name : graph.propertiesOf(kind)) {
      if (!copied.contains(name) && (goes || written.contains(name))) {
        throw refusal(
            "edges of the type %s from %s to %s have your own property %s, which a new copy would %s"
                .formatted(
                    kind.type(),
                    kind.from(),
                    kind.to(),
                    name,
                    goes
                        ? "delete with them. Keep that type and those labels in the mapping"
                        : "overwrite. Map the column to another name"));
      }
    }
  }

  /** A vertex of the user's own looks like one whose row has been deleted. */
  private void requireNoSurplus(Bookmark last, List<String> labels) {
    List<Mapping.Entry> tables = List.copyOf(last.mapping().tables().values());
    for (int i = 0; last.rows().size() == tables.size() && i < tables.size(); i++) {
      String label = tables.get(i).label();
      long surplus =
          label != null && labels.contains(label)
              ? graph.countVertices(label) - last.rows().get(i)
              : 0;
      if (surplus > 0) {
        Bookmark now = graph.bookmark(follower);
        if (now != null && !now.place().equals(last.place())) {
          throw new AbreastException(ErrorCode.GUARD_FAILED, "the bookmark has moved");
        }
        throw refusal(
            "the graph has %,d more vertices labelled %s than the table had rows, and a new copy would delete them. If they are your own, give them another first label"
                .formatted(surplus, label));
      }
    }
  }

  private void requireBare(String label, Footprint earlier) {
    List<EdgeKind> kinds =
        earlier.edgeKinds().stream()
            .filter(kind -> kind.from().equals(label) || kind.to().equals(label))
            .toList();
    if (earlier.has(label) && graph.hasMoreThan(label, earlier.propertiesOf(label), kinds)) {
      throw refusal(
          "the new mapping lacks the label %s, and some of its vertices have edges, properties or labels of your own, which would go with them. Keep that label in the mapping, or move your data"
              .formatted(label));
    }
  }

  private void requireUnset(String label, List<String> properties) {
    String taken = properties.isEmpty() ? null : graph.anyPropertyOf(label, properties);
    if (taken != null) {
      throw refusal(
          "vertices labelled %s have your own property %s, which a new copy would overwrite. Map the column to another name"
              .formatted(label, taken));
    }
  }

  private static CannotFollow refusal(String cause) {
    return new CannotFollow(cause + ", or run with " + OPTION + ". Nothing has been changed");
  }
}
