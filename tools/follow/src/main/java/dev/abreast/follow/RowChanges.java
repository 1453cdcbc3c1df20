package dev.abreast.follow;

import org.jspecify.annotations.Nullable;

/** Takes what a {@link Decoder} reads. */
interface RowChanges {
  void insert(Table table, @Nullable Object[] values);

  /**
   * Takes a row as an update has left it.
   *
   * @param old the key, or all values, before the update; null if the key is the same
   */
  void update(Table table, @Nullable Object @Nullable [] old, @Nullable Object[] values);

  void delete(Table table, @Nullable Object[] old);

  void truncate(Table table);

  void endTransaction();
}
