package dev.abreast.view;

import dev.abreast.model.Failure;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.List;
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

  /**
   * What turns {@code older} into this. It costs in proportion to the change if one view made both,
   * and to their size otherwise.
   *
   * @param older a result for an equal key; neither may be a failure
   */
  Diff diffFrom(Result older);

  default MemberResult toMemberResult() {
    Failure failure = failure();
    return failure != null ? failure : new Rows(columns(), rows());
  }

  /** An estimate of the heap that its rows take, which costs no walk over them. */
  long bytes();
}
