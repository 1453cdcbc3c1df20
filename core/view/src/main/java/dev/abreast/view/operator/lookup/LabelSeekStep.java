package dev.abreast.view.operator.lookup;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.Terms;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the vertices with a label that some of them have as one of their {@link OtherLabels}. */
public final class LabelSeekStep extends LookupStep {
  final Name sought;

  /** For each other first label that they may have, the index of those that have this one too. */
  final List<Carrier> carriers;

  record Carrier(Name label, Name property) {
    IndexDefinition index() {
      return IndexDefinition.ofValues(label, property);
    }
  }

  public LabelSeekStep(String label, List<String> firsts) {
    super(Code.pure(_ -> SeekStep.EVERY), null);
    sought = Name.of(label);
    carriers =
        firsts.stream()
            .map(first -> new Carrier(Name.of(first), Name.of(OtherLabels.property(first, label))))
            .toList();
  }

  /** Whether a vertex that exists has the label. */
  boolean isOn(int vertex, Snapshot graph) {
    Name first = graph.label(vertex);
    for (Carrier carrier : carriers) {
      if (carrier.label.equals(first)) {
        return graph.vertexProperty(vertex, carrier.property) != null;
      }
    }
    return first.equals(sought);
  }

  @Override
  public List<String> watches() {
    return List.of("all " + sought + " vertices, under any first label");
  }

  @Override
  public List<IndexDefinition> indexes() {
    return carriers.stream().map(Carrier::index).toList();
  }

  @Override
  boolean watchesFound() {
    return false;
  }

  @Override
  List<Relay> relays() {
    return carriers.stream()
        .<Relay>map(each -> new Relay.ByValue(each.label, each.property, Terms.VALUE))
        .toList();
  }

  @Override
  @Nullable Route route() {
    return null;
  }

  @Override
  boolean mayBeNamed(long key, long mask, long detail, Snapshot graph) {
    return !Keys.concernsEdges(key);
  }

  @Override
  Lookup lookup(Chain chain, ViewState state) {
    return new LabelSeek(this, chain, state);
  }
}
