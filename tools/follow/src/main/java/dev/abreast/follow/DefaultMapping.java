package dev.abreast.follow;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.follow.Catalog.ForeignKey;
import dev.abreast.follow.Catalog.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Maps a database by its keys and the width of its decimals, and says what that leaves out. */
final class DefaultMapping {
  /** Matches over 15 significant digits, or a size beyond a double's range. */
  private static final String WIDE = "[1-9](\\.?[0-9]){14,}\\.?[1-9]|0{250}";

  /** The columns of a table's foreign keys that need not hold for all of its rows. */
  private static final String PARTIAL_KEYS =
      """
      SELECT DISTINCT array_to_string(%s, ',') FROM pg_constraint
      WHERE contype = 'f' AND conparentid = 0 AND coalesce(pg_partition_root(conrelid), conrelid) = ?::oid
        AND (NOT convalidated OR pg_partition_root(conrelid) <> conrelid) ORDER BY 1\
      """
          .formatted(Catalog.NAMES.formatted("conkey", "conrelid"));

  private final Map<String, Relation> usable = new LinkedHashMap<>();
  private final Connection connection;
  private final Connection spare;
  private final Consumer<String> notes;

  private DefaultMapping(Connection connection, Connection spare, Consumer<String> notes) {
    this.connection = connection;
    this.spare = spare;
    this.notes = notes;
  }

  /**
   * @param spare as {@link Locks#beginReading} needs one
   */
  static Mapping of(
      Connection connection, Connection spare, Catalog catalog, Consumer<String> notes)
      throws SQLException {
    DefaultMapping maker = new DefaultMapping(connection, spare, notes);
    for (Relation table : catalog.tables().values()) {
      String obstacle = MappingResolver.obstacle(table);
      if (obstacle == null) {
        maker.usable.put(table.name(), table);
      } else {
        notes.accept("Left out: " + table.name() + " " + obstacle + ".");
      }
    }
    if (maker.usable.isEmpty()) {
      throw new CannotFollow("the database has no table with a primary key");
    }
    Map<String, Mapping.Entry> entries = new LinkedHashMap<>();
    for (Relation table : maker.usable.values()) {
      entries.put(table.name(), maker.entry(table));
    }
    return new Mapping(entries);
  }

  private Mapping.Entry entry(Relation table) throws SQLException {
    String name = (table.schema().equals("public") ? "" : table.schema() + "_") + table.bareName();
    List<ForeignKey> toKeys = edgeKeys(table);
    List<ForeignKey> keys = new ArrayList<>();
    for (ForeignKey key : toKeys) {
      if (isSpeltAlike(table, key)) {
        keys.add(key);
      } else {
        notes.accept(
            "No edge: %s (%s) spells a key otherwise than %s does, as in another case or type."
                .formatted(table.name(), key.name(), key.table()));
      }
    }
    for (String key : Postgres.texts(connection, PARTIAL_KEYS, table.oid())) {
      if (MappingResolver.named(table, key).isEmpty()) {
        notes.accept(
            "No edge: the foreign key on %s (%s) is NOT VALID, or is declared only on partitions."
                .formatted(table.name(), key));
      }
    }
    if (isJoinTable(table, keys)) {
      return new Mapping.Entry(
          null,
          name.toUpperCase(Locale.ROOT),
          keys.getFirst().name(),
          keys.getLast().name(),
          properties(table, table.key()),
          Map.of(),
          wideDecimals(table),
          List.of());
    }
    Map<String, String> edges = new LinkedHashMap<>();
    for (ForeignKey key : table.foreignKeys()) {
      if (keys.contains(key)) {
        edges.put(key.name(), unused(edgeType(key), Set.copyOf(edges.values())));
      } else if (!toKeys.contains(key)) {
        notes.accept(
            "No edge: %s (%s) does not refer to the key of one table that is followed."
                .formatted(table.name(), key.name()));
      }
    }
    List<String> inId = table.key().equals(List.of("id")) ? table.key() : List.of();
    return new Mapping.Entry(
        name, null, null, null, properties(table, inId), edges, wideDecimals(table), List.of());
  }

  /** The columns that hold a decimal which a double might round. */
  private List<String> wideDecimals(Relation table) throws SQLException {
    List<String> wide = new ArrayList<>();
    for (Column column : table.columns().values()) {
      String sql =
          "SELECT 1 FROM %s WHERE %s::text ~ ? LIMIT 1"
              .formatted(Slot.only(table), Postgres.quoted(column.name()));
      if (ColumnValues.mayBeWide(column) && findsRow(List.of(table), sql, WIDE)) {
        wide.add(column.name());
        notes.accept(
            "Kept as text: %s.%s has more digits than a double. A mapping can list it under \"rounded\" instead."
                .formatted(table.name(), column.name()));
      }
    }
    return wide;
  }

  /** An id is a key's text, so an edge needs each reference to have that very text. */
  private boolean isSpeltAlike(Relation table, ForeignKey key) throws SQLException {
    boolean mayDiffer = false;
    for (int i = 0; i < key.columns().size(); i++) {
      Column own = Objects.requireNonNull(table.columns().get(key.columns().get(i)));
      Column referred = Objects.requireNonNull(target(key).columns().get(key.referred().get(i)));
      String type = referred.baseType();
      boolean isOfOtherType = !own.baseType().equals(type);
      // Whether these are equal depends on the time zone of the session that compares them.
      if (isOfOtherType && (type.equals("timestamptz") || own.baseType().equals("timestamptz"))) {
        return false;
      }
      // A range may refer to any that covers it.
      mayDiffer |=
          referred.ignoresCase()
              || type.endsWith("range")
              || (isOfOtherType && type.startsWith("float"));
    }
    if (!mayDiffer) {
      return true;
    }
    String sql =
        "SELECT 1 FROM %s a WHERE %2$s IS NOT NULL AND NOT EXISTS (SELECT FROM %3$s b WHERE %2$s = %4$s) LIMIT 1"
            .formatted(
                Slot.only(table),
                asTexts("a", key.columns()),
                Slot.only(target(key)),
                asTexts("b", key.referred()));
    return !findsRow(List.of(table, target(key)), sql);
  }

  private boolean findsRow(List<Relation> tables, String sql, Object... parameters)
      throws SQLException {
    Locks.beginReading(connection, spare, "", tables);
    boolean isFound = !Postgres.texts(connection, sql, parameters).isEmpty();
    connection.setAutoCommit(true); // This commits.
    return isFound;
  }

  private static String asTexts(String table, List<String> columns) {
    return columns.stream()
        .map(column -> table + "." + Postgres.quoted(column) + "::text COLLATE \"C\"")
        .collect(Collectors.joining(", ", "(", ")"));
  }

  /** The foreign keys that can be edges. */
  private List<ForeignKey> edgeKeys(Relation table) {
    return table.foreignKeys().stream()
        .filter(key -> usable.containsKey(key.table()) && MappingResolver.isToKey(key, target(key)))
        .filter(key -> MappingResolver.named(table, key.name()).size() == 1)
        .filter(key ->
            table.columns().values().stream()
                .noneMatch(column ->
                    (column.isGenerated() || column.namesAnObject())
                        && key.columns().contains(column.name())))
        .toList();
  }

  /** Its key is its two foreign keys, and nothing refers to its rows. */
  private boolean isJoinTable(Relation table, List<ForeignKey> keys) {
    return keys.size() == 2
        && MappingResolver.makeUpKey(table, keys.getFirst(), keys.getLast())
        && usable.values().stream()
            .flatMap(other -> other.foreignKeys().stream())
            .noneMatch(key -> key.table().equals(table.name()));
  }

  /** The column {@code home_depot_id} gives {@code HOME_DEPOT}, and others the table's name. */
  private String edgeType(ForeignKey key) {
    String stem = key.name().replaceFirst("(?i:_?\\bid|_id)$|(?<=[a-z])I[dD]$", "");
    if (key.columns().size() > 1 || stem.isEmpty()) {
      stem = target(key).bareName();
    }
    return stem.toUpperCase(Locale.ROOT);
  }

  private Relation target(ForeignKey key) {
    return Objects.requireNonNull(usable.get(key.table()));
  }

  private Map<String, String> properties(Relation table, List<String> leftOut) {
    Map<String, String> properties = new LinkedHashMap<>();
    Set<String> taken = new HashSet<>(table.columns().keySet());
    for (Column column : table.columns().values()) {
      String name = column.name();
      if (column.isGenerated()) {
        notes.accept(
            "Left out: " + table.name() + "." + name + " " + MappingResolver.GENERATED + ".");
      } else if (column.namesAnObject()) {
        notes.accept(
            "Left out: " + table.name() + "." + name + " " + MappingResolver.NAMES_AN_OBJECT + ".");
      } else if (!leftOut.contains(name)) {
        properties.put(name, name.equals("id") ? unused(name, taken) : name);
      }
    }
    return properties;
  }

  private static String unused(String name, Set<String> taken) {
    return taken.contains(name) ? unused(name + "_", taken) : name;
  }
}
