package dev.abreast.view.rowview;

import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tests a vertex for a label, which is its first, or else is stored as a {@linkplain OtherLabels
 * hidden property}.
 *
 * @param firstLabels those under which it may be found, starting with itself
 */
record LabelTest(Name name, List<Carrier> carriers, List<Name> firstLabels) {
  /** A first label whose vertices may have this one too, with the property that says so. */
  record Carrier(Name first, Name property, long mask) {}

  LabelTest(Name name, List<Carrier> carriers) {
    this(
        name,
        carriers,
        Stream.concat(Stream.of(name), carriers.stream().map(Carrier::first)).distinct().toList());
  }

  boolean accepts(RowFrame frame, FoundVertex vertex) {
    if (frame.records.hasLabel(vertex.record(), name)) {
      return true;
    }
    for (int i = 0; i < carriers.size(); i++) {
      Carrier carrier = carriers.get(i);
      if (frame.records.hasLabel(vertex.record(), carrier.first)) {
        frame.watch(vertex, carrier.mask, null);
        return frame.records.property(vertex.record(), carrier.property) != null;
      }
    }
    return false;
  }
}
