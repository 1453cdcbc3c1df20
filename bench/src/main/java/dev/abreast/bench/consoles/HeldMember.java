package dev.abreast.bench.consoles;

import dev.abreast.model.Edge;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Path;
import dev.abreast.model.Rows;
import dev.abreast.model.Vertex;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.ProtocolViolation;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One member as a console holds it, with a 64-bit hash in place of each row. It is immutable. The
 * rows themselves would be tens of millions of objects, and their collection a third of the
 * generator's work.
 */
public final class HeldMember {
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private final List<String> columns;
  private final long[] rows;
  private final @Nullable ErrorCode error;

  private HeldMember(List<String> columns, long[] rows, @Nullable ErrorCode error) {
    this.columns = columns;
    this.rows = rows;
    this.error = error;
  }

  static HeldMember of(MemberResult result) {
    return switch (result) {
      case Rows(var columns, var rows) ->
          new HeldMember(columns, rows.stream().mapToLong(HeldMember::hash).toArray(), null);
      case Failure failure -> new HeldMember(List.of(), new long[0], failure.code());
    };
  }

  /**
   * The member after an update.
   *
   * @throws ProtocolViolation if the update does not fit
   */
  HeldMember after(MemberUpdate update) {
    return switch (update) {
      case MemberUpdate.Whole(MemberResult result) -> of(result);
      case MemberUpdate.Edit _ when error != null ->
          throw new ProtocolViolation("a delta edits a member that has no rows");
      case MemberUpdate.Edit edit -> {
        var next = new LongArrayList(rows.length + edit.add().size());
        edit.splice(
            rows.length,
            (from, to) -> next.addElements(next.size(), rows, from, to - from),
            row -> next.add(hash(row)));
        yield new HeldMember(columns, next.toLongArray(), null);
      }
    };
  }

  public int rowCount() {
    return rows.length;
  }

  /** How this differs from the result of a read, or null if it doesn't. */
  public @Nullable String differenceFrom(MemberResult read) {
    HeldMember other = of(read);
    int row = Arrays.mismatch(rows, other.rows);
    if (row < 0 && error == other.error && columns.equals(other.columns)) {
      return null;
    }
    return read instanceof Rows(_, var all) && row >= 0 && row < Math.min(rows.length, all.size())
        ? "differs in row %d, where a read gives %s".formatted(row, all.get(row))
        : "holds %s, where a read gives %s".formatted(this, other);
  }

  @Override
  public String toString() {
    return error != null ? error.wireName() : rows.length + " rows of " + columns;
  }

  /** Equal for equal values. Each kind starts from a number of its own, so 1 differs from 1.0. */
  private static long hash(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Long number -> mix(1, number);
      case Double number -> mix(2, Double.doubleToLongBits(number));
      case String text -> {
        long hash = 3;
        for (int i = 0; i < text.length(); i++) {
          hash = mix(hash, text.charAt(i));
        }
        yield hash;
      }
      case List<?> list -> {
        long hash = 4;
        for (Object element : list) {
          hash = mix(hash, hash(element));
        }
        yield hash;
      }
      case Map<?, ?> map ->
          mix(
              5,
              map.entrySet().stream()
                  .mapToLong(entry -> mix(hash(entry.getKey()), hash(entry.getValue())))
                  .sum());
      case Vertex(var id, var properties, var labels) ->
          mix(6, hash(List.of(id, properties, labels)));
      case Edge(var id, var properties) -> mix(7, hash(List.of(id, properties)));
      case Path(var vertices, var edges) -> mix(8, hash(List.of(vertices, edges)));
      default -> mix(9, value.hashCode());
    };
  }

  private static long mix(long hash, long next) {
    return HashCommon.murmurHash3(hash * ODD + next);
  }
}
