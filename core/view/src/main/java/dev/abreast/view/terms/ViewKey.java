package dev.abreast.view.terms;

import java.util.List;

/** A query's shape with its parameters. Equal keys name the same view. Any thread may use one. */
public interface ViewKey {
  List<String> columns();

  /** Equal for the keys that differ only in their parameters, constants and column names. */
  Object shape();

  /** Whether the query calls {@code timestamp()}. */
  boolean readsClock();
}
