package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Ranges;
import dev.abreast.model.CompoundType;
import dev.abreast.view.WantedIndex;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.watch.Relay;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds vertices without following an edge: by label, by id or by a property. */
public final class SeekStep extends LookupStep {
  /** What a source is. In any mode but the last, it may also be {@link #EVERY}. */
  enum Mode {
    SCAN,
    ID,
    PROPERTY,

    /** The handle of a vertex that an earlier step has reached. */
    VISIT
  }

  private record Every() {}

  /**
   * The source that leads to every vertex of the label. It also stands in for a value whose
   * expression fails, as that error counts for whichever vertices the other conditions accept.
   */
  static final Object EVERY = new Every();

  final Mode mode;
  final @Nullable Name property;

  /** For a scan of the part of a label whose property is within bounds. */
  private List<Code> lower = List.of();

  private List<Code> upper = List.of();
  private boolean keepsUnmatched;

  private SeekStep(Code source, Mode mode, @Nullable Name label, @Nullable Name property) {
    super(source, label);
    this.mode = mode;
    this.property = property;
  }

  public static SeekStep scan(@Nullable Name label) {
    return new SeekStep(Code.pure(_ -> EVERY), Mode.SCAN, label, null);
  }

  public static SeekStep visit(Code handle, @Nullable Name label) {
    return new SeekStep(handle, Mode.VISIT, label, null);
  }

  /** A visit that lets a row go on, with nulls, if its handle is null. */
  public static SeekStep revisit(Code handle) {
    SeekStep step = visit(handle, null);
    step.keepsUnmatched = true;
    return step;
  }

  /** Finds the vertices whose id or property equals a value, which is not tracked. */
  public static SeekStep equalTo(@Nullable Name label, String property, Code value) {
    boolean byId = property.equals(Entities.ID);
    Scalar source =
        frame -> {
          try {
            Object key = sourceFor(value.scalar().eval(frame));
            return !byId || key instanceof Long || key instanceof String || key instanceof Every
                ? key
                : null;
          } catch (QueryError _) {
            return EVERY;
          }
        };
    return new SeekStep(
        Code.over(source, value), byId ? Mode.ID : Mode.PROPERTY, label, Name.of(property));
  }

  /**
   * Finds the vertices whose property may be within some bounds, which are not tracked. The
   * conditions themselves must still be tested.
   */
  public static SeekStep within(Name label, String property, List<Code> lower, List<Code> upper) {
    SeekStep step = new SeekStep(Code.pure(_ -> EVERY), Mode.SCAN, label, Name.of(property));
    step.lower = lower;
    step.upper = upper;
    return step;
  }

  /** Points a cursor at the range of the frame's row, unless no bound rules anything out. */
  boolean openRange(Run run, Cursor cursor) {
    int first = lower.stream().mapToInt(bound -> place(bound, run)).max().orElse(Ranges.NOWHERE);
    int last =
        upper.stream()
            .mapToInt(bound -> place(bound, run))
            .filter(place -> place != Ranges.NOWHERE)
            .min()
            .orElse(Ranges.NOWHERE);
    if (first == Ranges.NOWHERE && last == Ranges.NOWHERE) {
      return false;
    }
    int end = last == Ranges.NOWHERE ? Ranges.LAST : last;
    run.graph()
        .verticesWithin(
            requireNonNull(label),
            requireNonNull(property),
            Math.clamp(first, 0, end),
            end,
            cursor);
    return true;
  }

  @Override
  BitSet require(BitSet later) {
    BitSet input = super.require(later);
    Stream.concat(lower.stream(), upper.stream()).forEach(bound -> input.or(bound.reads()));
    return input;
  }

  @Override
  boolean watchesFound() {
    return mode == Mode.ID || mode == Mode.VISIT;
  }

  @Override
  boolean seesElements() {
    return !watchesFound();
  }

  @Override
  public boolean keepsUnmatched() {
    return keepsUnmatched;
  }

  @Override
  List<Relay> relays() {
    return List.of(new Relay.ByValue(requireNonNull(label), requireNonNull(property)));
  }

  /** A bound that fails, or is no number, rules nothing out here. */
  private static int place(Code bound, Frame frame) {
    try {
      return Ranges.place(bound.scalar().eval(frame));
    } catch (QueryError _) {
      return Ranges.NOWHERE;
    }
  }

  /** The list of distinct values to seek for {@code = value}, or for {@code IN value}. */
  public static Code valuesToSeek(Code value, boolean anyOf) {
    Scalar values =
        frame -> {
          try {
            Object given = value.scalar().eval(frame);
            List<?> list = anyOf ? Lists.orNull(given) : Collections.singletonList(given);
            return list == null
                ? null
                : list.stream()
                    .map(SeekStep::sourceFor)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
          } catch (QueryError _) {
            return EVERY;
          }
        };
    return Code.over(values, value);
  }

  /** One form for all values that are equal, or null if no property can equal this one. */
  static @Nullable Object sourceFor(@Nullable Object value) {
    return value instanceof Every || canBeStored(value) ? Equality.groupKey(value) : null;
  }

  private static boolean canBeStored(@Nullable Object value) {
    return switch (value) {
      case Double real -> !real.isNaN();
      case Long _, String _, Boolean _ -> true;
      case List<?> list -> list.stream().allMatch(SeekStep::canBeStored);
      case null, default -> CompoundType.of(value) != null;
    };
  }

  boolean usesIndex() {
    return mode == Mode.PROPERTY || (mode == Mode.SCAN && property != null);
  }

  @Override
  public List<String> watches() {
    List<String> watches = new ArrayList<>();
    switch (mode) {
      case SCAN ->
          watches.add(
              property != null
                  ? "that range of " + label + "." + property
                  : label == null ? "all vertices" : "all " + label + " vertices");
      case ID -> watches.add(label == null ? "all vertices" : "the " + label + " with that id");
      case PROPERTY -> watches.add("that value of " + label + "." + property);

      case VISIT -> {}
    }
    watches.addAll(describeVertexLoads());
    return watches;
  }

  @Override
  @Nullable WantedIndex index() {
    return usesIndex() && label != null && property != null
        ? new WantedIndex(label, property, mode == Mode.SCAN)
        : null;
  }

  @Override
  boolean mayBeWoken(Run run) {
    Touches touches = run.touches;
    boolean readsProperty = usesIndex() || readsVertexProperty();
    for (int i = 0; i < touches.size(); i++) {
      if (!Keys.concernsEdges(touches.key(i))
          && (readsProperty || (touches.mask(i) & Keys.EXISTENCE) != 0)) {
        return true;
      }
    }
    return false;
  }

  @Override
  Operator start(Run run) {
    return new Seek(this, run);
  }
}
