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
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges of one type by the value of a property, or all the edges of a type or of any. It
 * reads nothing of their ends. It watches the whole type. If it tests the condition itself, the
 * region of that keeps other values' changes away.
 */
public final class EdgeSeekStep extends LookupStep {
  final @Nullable Name type;
  final @Nullable Name property;
  final @Nullable IndexDefinition index;
  private final BitSet sought = new BitSet();

  private EdgeSeekStep(@Nullable Name type, @Nullable Name property, Code value) {
    super(value, null);
    this.type = type;
    this.property = property;
    index = type == null || property == null ? null : IndexDefinition.ofEdges(type, property);
  }

  /** Takes one of the {@link SeekStep#valuesToSeek}. */
  public static EdgeSeekStep equalTo(Name type, Name property, Code value, IntSupplier newSlot) {
    var step = new EdgeSeekStep(type, property, value);
    step.sought.set(step.offers.offer(new Load(Load.Kind.EDGE_PROPERTY, property), newSlot));
    return step;
  }

  public static EdgeSeekStep scan(@Nullable Name type) {
    return new EdgeSeekStep(type, null, Code.pure(_ -> SeekStep.EVERY));
  }

  boolean takesTypeOf(long edge, Snapshot graph) {
    return type == null || type.equals(graph.type(edge));
  }

  @Override
  public List<String> watches() {
    List<String> watches =
        new ArrayList<>(
            List.of(
                property == null ? "all such edges" : "that value of " + type + "." + property));
    watches.addAll(describeLoads(Load.Kind.EDGE_PROPERTY, "those edges"));
    return watches;
  }

  @Override
  public List<IndexDefinition> indexes() {
    return index == null ? List.of() : List.of(index);
  }

  @Override
  BitSet soughtSlots() {
    return sought;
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
    return Keys.concernsEdges(key) && takesTypeOf(detail, graph);
  }

  @Override
  Lookup lookup(Chain chain, ViewState state) {
    return new EdgeSeek(this, chain, state);
  }
}
