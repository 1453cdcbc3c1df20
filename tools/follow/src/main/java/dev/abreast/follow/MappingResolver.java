package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.follow.Catalog.Column;
import dev.abreast.follow.Catalog.ForeignKey;
import dev.abreast.follow.Catalog.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a mapping against a catalog, and joins the two into {@link Table}s. */
final class MappingResolver {
  static final String GENERATED = "is generated, and PostgreSQL does not send such columns";
  static final String NAMES_AN_OBJECT =
      "names an object, and PostgreSQL does not say when that is renamed";

  final Mapping mapping;
  final Map<String, Table> tables = new LinkedHashMap<>();

  private final Catalog catalog;
  private final Set<String> claimed = new HashSet<>();

  /**
   * @throws IllegalArgumentException if the mapping doesn't fit
   */
  MappingResolver(Mapping mapping, Catalog catalog, Consumer<String> notes) {
    this.mapping = mapping;
    this.catalog = catalog;
    claim("the label " + StatusVertex.LABEL);
    mapping.tables().forEach((name, entry) -> tables.put(name, bind(name, entry, notes)));
  }

  /** Why a table can't be followed, or null. Publishing it could make its own updates fail. */
  static @Nullable String obstacle(Relation table) {
    if (!table.isLogged()) {
      return "is unlogged, or has a partition that is";
    }
    if (table.key().isEmpty()) {
      return "has no primary key, or one that is deferrable, not valid or not its replica identity";
    }
    if (table.hasVirtualIdentity()) {
      return "has REPLICA IDENTITY FULL and a virtual column, which PostgreSQL can't publish";
    }
    if (table.key().stream().anyMatch(name -> column(table, name).namesAnObject())) {
      return "has a key that " + NAMES_AN_OBJECT;
    }
    return table.key().stream().anyMatch(name -> column(table, name).isGenerated())
        ? "has a key that " + GENERATED
        : null;
  }

  static boolean isToKey(ForeignKey key, Relation to) {
    return Set.copyOf(key.referred()).equals(Set.copyOf(to.key()));
  }

  static boolean makeUpKey(Relation table, ForeignKey from, ForeignKey to) {
    Set<String> columns = new HashSet<>(from.columns());
    columns.addAll(to.columns());
    return columns.equals(Set.copyOf(table.key()));
  }

  static List<ForeignKey> named(Relation table, String name) {
    return table.foreignKeys().stream().filter(key -> key.name().equals(name)).toList();
  }

  private Table bind(String name, Mapping.Entry entry, Consumer<String> notes) {
    Relation table = relation(name);
    List<Column> read = new ArrayList<>();
    List<Table.Property> properties = new ArrayList<>();
    entry.text().forEach(text -> column(table, text));
    entry.rounded().forEach(rounded -> column(table, rounded));
    entry
        .properties()
        .forEach((from, property) -> {
          require(property != null, name + "." + from + " needs a property's name");
          require(
              entry.label() == null || !property.equals("id"),
              name + "." + from + " can't be the property id, which is the row's key");
          claim("the property " + property + " of " + name);
          var values = new ColumnValues(name, column(table, from), entry, notes);
          properties.add(new Table.Property(property, place(table, from, read), values));
        });
    if (entry.label() != null) {
      require(
          entry.type() == null && entry.from() == null && entry.to() == null,
          name + " has a label, so it takes no type, from or to");
      claim("the label " + entry.label());
      Table.End self = end(table, new ForeignKey(table.key(), name, table.key()), read);
      List<Table.Reference> references = new ArrayList<>();
      entry
          .edges()
          .forEach((key, type) -> {
            require(type != null, name + " (" + key + ") needs an edge type");
            claim("the edge type " + type + " from " + self.label());
            references.add(new Table.Reference(type, end(table, foreignKey(table, key), read)));
          });
      return new Table(table, read, properties, self, null, references);
    }
    require(
        entry.type() != null
            && entry.from() != null
            && entry.to() != null
            && entry.edges().isEmpty(),
        name + " needs a label, or else a type, from and to, and no edges");
    ForeignKey from = foreignKey(table, requireNonNull(entry.from()));
    ForeignKey to = foreignKey(table, requireNonNull(entry.to()));
    require(makeUpKey(table, from, to), name + " can be edges only if from and to are its key");
    Table.End start = end(table, from, read);
    claim("the edge type " + entry.type() + " from " + start.label());
    var link = new Table.Reference(requireNonNull(entry.type()), end(table, to, read));
    return new Table(table, read, properties, start, link, List.of());
  }

  private Table.End end(Relation table, ForeignKey key, List<Column> read) {
    Relation to = relation(key.table());
    Mapping.Entry target = mapping.tables().get(key.table());
    String label = target == null ? null : target.label();
    require(
        label != null && isToKey(key, to),
        "%s (%s) does not refer to the key of a table with a label"
            .formatted(table.name(), key.name()));
    List<Table.KeyPart> parts = new ArrayList<>();
    for (String referred : to.key()) {
      int place = place(table, key.columns().get(key.referred().indexOf(referred)), read);
      parts.add(new Table.KeyPart(place, column(to, referred)));
    }
    return new Table.End(requireNonNull(label), parts);
  }

  private Relation relation(String name) {
    Relation table = catalog.tables().get(name);
    require(table != null, "there is no table " + name + " (names look like public.trucks)");
    String obstacle = obstacle(requireNonNull(table));
    require(obstacle == null, name + " " + obstacle);
    return table;
  }

  private static ForeignKey foreignKey(Relation table, String name) {
    List<ForeignKey> keys = named(table, name);
    require(keys.size() == 1, table.name() + " needs one valid foreign key on (" + name + ")");
    return keys.getFirst();
  }

  private static Column column(Relation table, String name) {
    Column column = table.columns().get(name);
    require(column != null, table.name() + " has no column " + name);
    return requireNonNull(column);
  }

  /** Where a column is among those that are read. */
  private static int place(Relation table, String name, List<Column> read) {
    Column column = column(table, name);
    require(!column.isGenerated(), table.name() + "." + name + " " + GENERATED);
    require(!column.namesAnObject(), table.name() + "." + name + " " + NAMES_AN_OBJECT);
    if (!read.contains(column)) {
      read.add(column);
    }
    return read.indexOf(column);
  }

  private void claim(String what) {
    require(claimed.add(what), what + " is used twice");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException("the mapping does not fit the database: " + problem);
    }
  }
}
