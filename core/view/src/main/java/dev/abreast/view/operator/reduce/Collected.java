package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.view.eval.PlainList;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.sort.Ranking;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one collect() or pattern comprehension, which are ranked by their {@link Listing}.
 */
public final class Collected extends Ranking {
  /** A list this long is worth keeping, so that the next can be made from it. */
  private static final int LONG_LIST = 32;

  private static final int COPIES_PER_UNIT = 64;

  /** The last list, if it is long, and the rows that it was made of. */
  private List<?> kept = PlainList.EMPTY;

  private RowTree keptRows = RowTree.empty();

  /** Opens one from what {@link #close} gave. */
  public static Collected of(Run run, @Nullable Object stored) {
    if (stored instanceof Collected open) {
      return open;
    }
    var rows = new Collected();
    rows.open(run, stored);
    return rows;
  }

  /** One that keeps its last list stays open. */
  @Override
  public @Nullable Object close(Run run, @Nullable RowTree shown) {
    return keptRows.isEmpty() ? super.close(run, shown) : this;
  }

  /** The list, with every change so far. It fails if that is too large. */
  @SuppressWarnings("ReferenceEquality") // Trees have no equality but identity.
  public List<?> list(Run run, Listing listing, boolean distinct) {
    settle(run, listing);
    RowTree rows = peek();
    if (rows == keptRows) {
      return kept;
    }
    if (!listing.isBounded()) {
      run.charge(rows.entries());
      List<Object> all = new ArrayList<>(rows.entries());
      rows.forEach(row -> all.add(row.value(listing.position())));
      return all;
    }
    boolean isLong = rows.size() >= LONG_LIST;
    List<?> list =
        isLong && !distinct && kept instanceof PlainList old ? edited(run, listing, old) : null;
    if (list == null) {
      run.charge(rows.entries());
      list = Listing.of(rows, listing.position(), distinct);
    }
    if (isLong || !keptRows.isEmpty()) {
      kept = isLong ? list : PlainList.EMPTY;
      keptRows = isLong ? freeze(0, rows.size()) : RowTree.empty();
    }
    return list;
  }

  /** The list of its rows, by a copy of the last, or null if it has to be built whole. */
  private @Nullable PlainList edited(Run run, Listing listing, PlainList old) {
    RowTree rows = peek();
    if (rows.size() > Bounds.ELEMENTS) {
      return null;
    }
    run.charge(rows.size() / COPIES_PER_UNIT);
    PlainList.Editor editor = old.new Editor((int) rows.size());
    TreeDiff.between(
        keptRows,
        rows,
        listing.order(),
        (row, position) -> {
          if (row.weight() < 0) {
            editor.remove((int) position, (int) -row.weight());
          } else {
            editor.add((int) position, (int) row.weight(), row.value(listing.position()));
          }
        });
    PlainList list = editor.finish();
    // No element counts against the bounds as more than twice its bytes.
    return list != null && 2 * list.bytes() > Bounds.CHARS ? Bounds.checkedRows(list) : list;
  }
}
