package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;

/** Finds the empty labels, types and property names that release 0.3.0 could store. */
final class EmptyNames {
  /** A node takes them only here. */
  static final String PATH = "/v1/commit/restore";

  private EmptyNames() {}

  static boolean areIn(Commit commit) {
    return commit.changes().stream().anyMatch(EmptyNames::areIn);
  }

  private static boolean areIn(Change change) {
    return switch (change) {
      case Change.Put(var vertex, var update) -> vertex.label().isEmpty() || areIn(update);
      case Change.Link(var edge, var update) ->
          edge.type().isEmpty()
              || edge.from().label().isEmpty()
              || edge.to().label().isEmpty()
              || areIn(update);
      case Change.Delete _, Change.Unlink _, Change.Cypher _ -> false;
    };
  }

  private static boolean areIn(Update update) {
    return update.set().containsKey("") || update.labels().containsKey("");
  }
}
