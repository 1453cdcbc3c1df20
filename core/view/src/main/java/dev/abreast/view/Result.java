package dev.abreast.view;

import dev.abreast.model.Failure;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a view holds at some revision: sorted rows, or a failure. It is immutable, refers to no
 * snapshot and to no other result, and any thread may use it.
 */
public interface Result {
  List<String> columns();

  /** The {@code query_failed} or {@code too_many_rows} that stands in place of rows, if any. */
  @Nullable Failure failure();

  int rowCount();

  /** A copy of the rows, in order. */
  List<List<@Nullable Object>> rows();

  /** A copy of those from one position up to another. */
  default List<List<@Nullable Object>> rows(int from, int to) {
    return rows().subList(from, to);
  }

  /**
   * What turns {@code older} into this. It costs in proportion to the change if one view made both,
   * and to their size otherwise.
   *
   * @param older a result for an equal key; neither may be a failure
   */
  Diff diffFrom(Result older);

  /** Its rows are copied only while they are gone through, since equal ones are stored once. */
  default MemberResult toMemberResult() {
    Failure failure = failure();
    return failure != null ? failure : new Rows(columns(), new LazyRows(this));
  }

  /** An estimate of the heap that its rows take, which costs no walk over them. */
  long bytes();

  /**
   * About the part of that which it shares with no result that was given the same set before.
   *
   * @param counted a set by identity, which only this method fills
   */
  long bytesBesides(Set<Object> counted);
}
