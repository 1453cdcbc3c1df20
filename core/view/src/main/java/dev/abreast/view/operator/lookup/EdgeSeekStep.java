package dev.abreast.view.operator.lookup;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges of one type by the value of a property. It reads nothing of their ends. It
 * watches the whole type, and the region of its condition keeps other values' changes away.
 */
public final class EdgeSeekStep extends LookupStep {
  final Name type;
  final Name property;
  final IndexDefinition index;

  /** Takes one of the {@link SeekStep#valuesToSeek}. */
  public EdgeSeekStep(Name type, Name property, Code value) {
    super(value, null);
    this.type = type;
    this.property = property;
    index = IndexDefinition.ofEdges(type, property);
  }

  @Override
  public List<String> watches() {
    List<String> watches = new ArrayList<>(List.of("that value of " + type + "." + property));
    watches.addAll(describeLoads(Load.Kind.EDGE_PROPERTY, "those edges"));
    return watches;
  }

  @Override
  public List<IndexDefinition> indexes() {
    return List.of(index);
  }

  @Override
  boolean watchesFound() {
    return false;
  }

  @Override
  List<Relay> relays() {
    return List.of();
  }

  @Override
  @Nullable Route route() {
    return null;
  }

  @Override
  boolean mayBeNamed(long key, long mask, long detail, Snapshot graph) {
    return Keys.concernsEdges(key) && type.equals(graph.type(detail));
  }

  @Override
  Lookup lookup(Chain chain, ViewState state) {
    return new EdgeSeek(this, chain, state);
  }
}
