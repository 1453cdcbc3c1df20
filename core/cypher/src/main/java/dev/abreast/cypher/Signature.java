package dev.abreast.cypher;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the caller of a checked query needs to know of it. */
public interface Signature {
  /** The parameters that the text names, and the claims that its policies read. */
  List<String> parameterNames();

  /** Why a console must not run it, or null. */
  @Nullable Objection objection();

  /** The same, in an object that can be kept without keeping the query's tree. */
  default Signature detached() {
    record Detached(List<String> parameterNames, @Nullable Objection objection)
        implements Signature {}
    return new Detached(List.copyOf(parameterNames()), objection());
  }
}
