package dev.abreast.view.watch;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hops by which a lookup comes from its first element to a later one. Changes there are
 * reported under keys of the route's own, as if the first element had just arrived.
 */
public final class Route {
  /** If the first element is a vertex: its label, and the property that it is sought by, if any. */
  final @Nullable Name label;

  final @Nullable Name property;

  /** Otherwise the first of these finds it. */
  final List<Relay.AlongEdges> legs;

  private final long hash;

  private Route(@Nullable Name label, @Nullable Name property, List<Relay.AlongEdges> legs) {
    this.label = label;
    this.property = property;
    this.legs = legs;
    long sum = HashCommon.mix(hashOf(label)) + hashOf(property);
    for (Relay.AlongEdges leg : legs) {
      sum = HashCommon.mix(sum + hashOf(leg.type())) + (leg.direction() == Direction.OUT ? 1 : 2);
      sum = HashCommon.mix(sum + hashOf(leg.label()));
    }
    hash = sum;
  }

  /** It begins with a vertex of a label, which may be sought by a property. */
  public static Route from(Name label, @Nullable Name property) {
    return new Route(label, property, List.of());
  }

  /** It begins with an edge. */
  public static Route from(Relay.AlongEdges first) {
    return new Route(null, null, List.of(first));
  }

  /** Where any route of one edge reports its near end, if that has a label, or any. */
  public static long nearEnds(@Nullable Name label) {
    return Keys.variant(Keys.label(label), 1);
  }

  public Route then(Relay.AlongEdges leg) {
    return new Route(label, property, Stream.concat(legs.stream(), Stream.of(leg)).toList());
  }

  /** The route's own key, in place of one that the first element has. */
  public long key(long ofFirst) {
    return Keys.variant(ofFirst, hash);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Route that
        && hash == that.hash
        && Objects.equals(label, that.label)
        && Objects.equals(property, that.property)
        && legs.equals(that.legs);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  private static long hashOf(@Nullable Name name) {
    return name == null ? 0 : name.hash();
  }
}
