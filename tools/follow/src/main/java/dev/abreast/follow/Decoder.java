package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.model.BrokenInvariant;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the messages of PostgreSQL's {@code pgoutput} plugin, version 1, as {@link RowChanges}. */
final class Decoder {
  private static final int IGNORED = -1;

  /** For each column that the stream has: its place in the table's rows, or {@link #IGNORED}. */
  @SuppressWarnings("ArrayRecordComponent") // Layouts are never compared.
  private record Layout(Table table, int[] places) {}

  private final MappingResolver schema;
  private final CatalogWatch watch;
  private final Consumer<String> notes;
  private final Map<Long, Layout> layouts = new HashMap<>();
  private Place place;
  private Place.@Nullable Transaction open;
  private boolean isRepeating;
  private int transaction;
  private long relation;

  /** The stream must start at {@link Place#resumeLsn}. */
  Decoder(MappingResolver schema, CatalogWatch watch, Place place, Consumer<String> notes) {
    this.schema = schema;
    this.watch = watch;
    this.place = place;
    this.notes = notes;
    isRepeating = place.last() != null;
  }

  /** After the last whole transaction. */
  Place place() {
    return place;
  }

  /** The transaction that began last. */
  int transaction() {
    return transaction;
  }

  /** The table or partition of the last row. */
  long relation() {
    return relation;
  }

  boolean isInTransaction() {
    return open != null;
  }

  /** Whether the stream has yet to repeat the transaction that the graph had last. */
  boolean isRepeating() {
    return isRepeating;
  }

  void read(ByteBuffer in, RowChanges batch) throws SQLException {
    char kind = (char) in.get();
    switch (kind) {
      case 'B' -> begin(in);
      case 'C' -> {
        // Flags and the commit's start come first.
        place = new Place(in.getLong(in.position() + 1 + Long.BYTES), open, false);
        batch.endTransaction();
        open = null;
        isRepeating = false;
      }
      case 'R' -> readRelation(in);
      case 'I', 'U', 'D' -> {
        if (!isRepeating) {
          readRow(kind, in, batch);
        }
      }
      case 'T' -> {
        if (!isRepeating) {
          readTruncate(in, batch);
        }
      }
      case 'O', 'Y', 'M' -> {} // An origin, a type and a free message.
      case 'A' -> {} // PostgreSQL 18 may report a rollback, though it has sent none of its rows.
      default -> throw new BrokenInvariant("PostgreSQL sent a message of kind " + kind);
    }
  }

  private void begin(ByteBuffer in) {
    open = Place.Transaction.read(in);
    transaction = (int) open.id();
    if (isRepeating && !open.equals(place.last())) {
      throw CannotFollow.otherHistory(place);
    }
    watch.hasRead(transaction);
  }

  private void readRelation(ByteBuffer in) throws SQLException {
    long oid = oid(in);
    String name = string(in) + "." + string(in);
    boolean isByIndex = in.get() == 'i';
    watch.check();
    String root = watch.tableOf(oid);
    Table table = schema.tables.get(root);
    if (table == null) {
      throw CannotFollow.withoutNewCopy(
          "the table %s is a partition that has been removed, or was added to the publication by hand"
              .formatted(name));
    }
    if (!isByIndex && !table.relation.isKeyPrimary()) {
      // Nothing in the catalog shows whether that index was there meanwhile.
      throw CannotFollow.withoutNewCopy("the replica identity of " + root + " has been changed");
    }
    List<Column> missing = new ArrayList<>(table.columns);
    List<ColumnOrder> orders = watch.ordersOf(oid);
    int[] places = new int[in.getShort()];
    for (int i = 0; i < places.length; i++) {
      boolean isInKey = in.get() != 0;
      String sent = string(in);
      long type = oid(in);
      in.getInt(); // The type's modifier.
      Column column = table.relation.columns().get(sent);
      if (column == null) {
        notes.accept("Left out: %s.%s is new. --recopy takes it in.".formatted(root, sent));
      }
      boolean keepsItsRole = isInKey || !table.relation.key().contains(sent);
      int place = i;
      boolean isSame =
          column != null
              && AlikeTypes.areAlike(column.type(), type)
              && orders.stream().noneMatch(order -> order.rulesOut(sent, place));
      boolean isRead = isSame && keepsItsRole && missing.remove(column);
      places[i] = isRead ? table.columns.indexOf(column) : IGNORED;
    }
    if (!missing.isEmpty()) {
      throw CannotFollow.withoutNewCopy(
          "the column %s.%s has been dropped or changed"
              .formatted(root, missing.getFirst().name()));
    }
    layouts.put(oid, new Layout(table, places));
  }

  private void readRow(char kind, ByteBuffer in, RowChanges batch) throws SQLException {
    relation = oid(in);
    watch.hasRowIn(relation);
    Layout layout = layout(relation);
    boolean isOld = in.get() != 'N';
    @Nullable Object[] first = tuple(in, layout);
    if (kind == 'I') {
      batch.insert(layout.table(), first);
    } else if (kind == 'D') {
      batch.delete(layout.table(), first);
    } else if (isOld) {
      in.get();
      batch.update(layout.table(), first, tuple(in, layout));
    } else {
      batch.update(layout.table(), null, first);
    }
  }

  private void readTruncate(ByteBuffer in, RowChanges batch) throws SQLException {
    int count = in.getInt();
    in.get(); // Its options.
    Map<Table, Set<Long>> emptied = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      long oid = oid(in);
      emptied.computeIfAbsent(layout(oid).table(), _ -> new HashSet<>()).add(oid);
    }
    for (var entry : emptied.entrySet()) {
      Table table = entry.getKey();
      if (!entry.getValue().containsAll(watch.partitionsOf(table))) {
        throw CannotFollow.withoutNewCopy(
            "only some partitions of %s were truncated, and PostgreSQL does not say which rows went"
                .formatted(table.relation.name()));
      }
      batch.truncate(table);
    }
  }

  private Layout layout(long oid) {
    return requireNonNull(layouts.get(oid), "PostgreSQL describes a table before its rows");
  }

  private @Nullable Object[] tuple(ByteBuffer in, Layout layout) throws SQLException {
    @Nullable Object[] values = new @Nullable Object[layout.table().columns.size()];
    for (int i = 0, count = in.getShort(); i < count; i++) {
      byte form = in.get();
      int length = form == 't' ? in.getInt() : 0;
      int place = layout.places()[i];
      if (place != IGNORED && form != 'n') {
        values[place] = form == 't' ? text(in, length) : Table.UNCHANGED;
        Column column = layout.table().columns.get(place);
        if (column.isEnum() && values[place] instanceof String text) {
          for (String label : column.isArray() ? ColumnValues.elements(text) : List.of(text)) {
            watch.requireEnumValue(layout.table(), column, label);
          }
        }
      }
      in.position(in.position() + length);
    }
    return values;
  }

  private static long oid(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static String string(ByteBuffer in) {
    int length = 0;
    while (in.get(in.position() + length) != 0) {
      length++;
    }
    String text = text(in, length);
    in.position(in.position() + length + 1);
    return text;
  }

  private static String text(ByteBuffer in, int length) {
    return new String(in.array(), in.arrayOffset() + in.position(), length, UTF_8);
  }
}
