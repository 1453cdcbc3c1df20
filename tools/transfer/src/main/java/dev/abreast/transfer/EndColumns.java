package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the columns of a table that hold the two ends of its edges. */
final class EndColumns {
  private static final List<String> FROM_WORDS = List.of("from", "source", "src", "start");
  private static final List<String> TO_WORDS = List.of("to", "target", "dst", "end");

  /** The columns of one end, and the labels that its ids may have. */
  record End(IdColumns ids, List<String> labels) {}

  /**
   * @param isForeignKey whether the rows are vertices, and their other columns not the edges'
   */
  record Found(End from, End to, boolean isForeignKey) {}

  private final Header header;
  private final VertexCatalog catalog;

  /** The columns that were taken for an end only because they come first. */
  private final List<Heading> leading = new ArrayList<>();

  EndColumns(Header header, VertexCatalog catalog) {
    this.header = header;
    this.catalog = catalog;
  }

  /**
   * @param owner the labels that the command line gives these rows as vertices, if they are any
   */
  Found find(@Nullable String owner) {
    boolean goesByLabels = prefersLabels(owner != null && !owner.isEmpty());
    Optional<End> from =
        goesByLabels ? takeLeading() : takeStated("start_id", FROM_WORDS).or(this::takeLeading);
    Optional<End> to =
        goesByLabels ? takeLeading() : takeStated("end_id", TO_WORDS).or(this::takeLeading);
    if (from.isPresent() && to.isPresent()) {
      requireNoRival(owner != null);
      return new Found(from.get(), to.get(), false);
    }
    if (owner != null && !owner.isEmpty()) {
      header.putAllBack();
      End own = own(owner);
      List<Heading> named = namedForLabels();
      if (named.size() != 1) {
        throw header.lacks(
            "single column that refers to other vertices; name it with --foreign-key %s.COLUMN=TYPE:LABEL"
                .formatted(own.labels().getFirst()));
      }
      return new Found(own, take(named.getFirst()), true);
    }
    List<Heading> named = namedForLabels();
    if (named.size() != (from.isEmpty() ? 1 : 0) + (to.isEmpty() ? 1 : 0)) {
      throw lacksEnds();
    }
    return new Found(
        from.orElseGet(() -> take(named.getFirst())),
        to.orElseGet(() -> take(named.getLast())),
        false);
  }

  /** The ends of the edges that a foreign key makes, in a table of vertices with these labels. */
  Found find(String owner, Import.ForeignKey key) {
    List<Heading> parts =
        key.columns().stream()
            .map(name ->
                header
                    .find(name)
                    .orElseThrow(() ->
                        header.lacks("column " + shown(name) + ", which --foreign-key names")))
            .toList();
    return new Found(
        own(owner), new End(new IdColumns(parts), catalog.labelsOf(key.target())), true);
  }

  /**
   * Whether a column such as {@code source} is a property, beside two that are named for labels.
   * Throws if the header fits both forms.
   */
  private boolean prefersLabels(boolean rowsAreVertices) {
    boolean hasStart = header.peek(column -> column.type().equals("start_id")).isPresent();
    boolean hasEnd = header.peek(column -> column.type().equals("end_id")).isPresent();
    Optional<Heading> from = header.peek(column -> !hasStart && isWord(column, FROM_WORDS));
    Optional<Heading> to = header.peek(column -> !hasEnd && isWord(column, TO_WORDS));
    List<Heading> words = Stream.concat(from.stream(), to.stream()).toList();
    List<Heading> rivals =
        header.free().stream()
            .filter(column -> !words.contains(column))
            .filter(column ->
                !labelsCalled(column).isEmpty()
                    || column.type().equals("start_id")
                    || column.type().equals("end_id")
                    || (rowsAreVertices && (column.isCalled("id") || column.type().equals("id"))))
            .toList();
    if (words.isEmpty() || rivals.size() < 2) {
      return false;
    }
    if (to.isEmpty()
        && rivals.size() == 2
        && rivals.getLast().index() == 1
        && rivals.equals(namedForLabels())
        && !hasEnd) {
      return true;
    }
    throw new IllegalArgumentException(
        "the ends of an edge may be in %s, or in %s; call those that are as in :START_ID(Load),:END_ID(Truck)%s"
            .formatted(
                describe(rivals),
                describe(words),
                rowsAreVertices ? ", or use --foreign-key" : ""));
  }

  /** A table of several tenants often begins with the tenant, and has its ends after that. */
  private void requireNoRival(boolean rowsAreVertices) {
    List<Heading> rivals = namedForLabels();
    if (!leading.isEmpty() && !rivals.isEmpty()) {
      throw new IllegalArgumentException(
          "the ends of an edge may be in any of %s; call those that are as in :START_ID(Load),:END_ID(Truck)%s"
              .formatted(
                  describe(Stream.concat(leading.stream(), rivals.stream()).toList()),
                  rowsAreVertices ? ", or use --foreign-key" : ""));
    }
  }

  /** A column that is declared a date, say, holds no ids. */
  private static boolean isWord(Heading column, List<String> words) {
    ValueType type = ValueType.named(column.type());
    return words.stream().anyMatch(column::refersTo)
        && (type == null || type == ValueType.LONG || type == ValueType.STRING);
  }

  private End own(String labels) {
    return new End(VertexLayout.takeIds(header, labels), List.of(labels.split(":", 2)[0]));
  }

  /** An end that its heading says is one: {@code :START_ID}, {@code from} or {@code from_dock}. */
  private Optional<End> takeStated(String declaredType, List<String> words) {
    Optional<End> end =
        header
            .takeIds(declaredType)
            .map(ids -> new End(ids, catalog.labelsOf(ids.first().group())))
            .or(() ->
                header
                    .take(column -> isWord(column, words))
                    .map(column -> new End(IdColumns.of(column), catalog.labelsOf(""))));
    if (end.isPresent() && end.get().labels().isEmpty()) {
      throw lacksEnds();
    }
    return end.or(() ->
        catalog.labels().stream()
            .flatMap(label ->
                header
                    .take(column -> words.stream().anyMatch(word -> column.refersTo(word + label)))
                    .map(column -> new End(IdColumns.of(column), catalog.labelsOf(label)))
                    .stream())
            .findFirst());
  }

  /** One of the first two columns, if it is called as a label is: {@code load_id}. */
  private Optional<End> takeLeading() {
    Optional<Heading> found =
        namedForLabels().stream().filter(column -> column.index() < 2).findFirst();
    found.ifPresent(leading::add);
    return found.map(this::take);
  }

  private End take(Heading column) {
    header.take(column::equals);
    return new End(IdColumns.of(column), labelsCalled(column));
  }

  private List<Heading> namedForLabels() {
    return header.free().stream().filter(column -> !labelsCalled(column).isEmpty()).toList();
  }

  private List<String> labelsCalled(Heading column) {
    return catalog.labels().stream()
        .filter(column::refersTo)
        .flatMap(label -> catalog.labelsOf(label).stream())
        .distinct()
        .toList();
  }

  private IllegalArgumentException lacksEnds() {
    return header.lacks(
        "columns that tell the ends of an edge and their labels; call them as in"
            + " :START_ID(Load),:END_ID(Truck)"
            + (catalog.labels().isEmpty()
                ? ", or give the vertex files with --nodes in the same command"
                : ""));
  }

  static String describe(End end) {
    return describe(end.ids().parts());
  }

  private static String describe(List<Heading> columns) {
    return columns.stream().map(part -> shown(part.text())).collect(joining(" and "));
  }
}
