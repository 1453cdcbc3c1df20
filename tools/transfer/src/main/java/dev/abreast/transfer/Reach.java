package dev.abreast.transfer;

import dev.abreast.model.Change;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The labels and edge types that an import's unrepeatable lines change. However a file is edited or
 * renamed, it can apply a line a second time only where its reach meets the original's.
 */
final class Reach {
  /** Stands for any name. */
  static final String ANY = "";

  private static final int MAX_NAMES = 100;

  private final Set<String> names = new TreeSet<>();

  void add(Change change) {
    add(
        switch (change) {
          case Change.Put put -> put.vertex().label();
          case Change.Delete delete -> delete.vertex().label();
          case Change.Link link -> link.edge().type();
          case Change.Unlink _, Change.Cypher _ -> ANY;
        });
  }

  private void add(String name) {
    names.add(names.size() < MAX_NAMES || names.contains(name) ? name : ANY);
  }

  List<String> names() {
    return List.copyOf(names);
  }

  static boolean meet(List<?> one, List<?> other) {
    return one.contains(ANY) || other.contains(ANY) || !Collections.disjoint(one, other);
  }
}
