package dev.abreast.view;

import java.util.List;

/** A query's shape with its parameters. Equal keys name the same view. Any thread may use one. */
public interface ViewKey {
  List<String> columns();

  /** Whether the query calls {@code timestamp()}. */
  boolean readsClock();
}
