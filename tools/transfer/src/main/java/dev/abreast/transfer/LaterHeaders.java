package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Knows a table's header when it comes again: in any order and case, and perhaps without types. */
final class LaterHeaders {
  private final List<String> header;
  private final boolean isGiven;
  private final List<Heading> headings;
  private final Set<String> words = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * @param isGiven whether it is from the command line, so that the files should have none
   */
  LaterHeaders(List<String> header, boolean isGiven) {
    this.isGiven = isGiven;
    this.header = header;
    headings = parse(header);
    headings.forEach(heading -> words.addAll(List.of(heading.text(), heading.name())));
  }

  /**
   * If a file's first row is a header, where that file has each of the table's columns. Throws if
   * it may be the header of other columns.
   */
  Optional<int[]> atTop(List<String> fields) {
    int[] places = places(fields);
    if (isWhole(fields, places)) {
      if (!isGiven) {
        headings.forEach(own -> requireNoMore(own, fields.get(places[own.index()])));
      }
      return Optional.of(places);
    }
    long named = Arrays.stream(places).filter(i -> i >= 0 && !fields.get(i).isBlank()).count();
    boolean mayBeChance = isGiven && named == 1 && fields.stream().noneMatch(this::isExactWord);
    if (namesKey(fields) || (!mayBeChance && 2 * named >= Math.min(header.size(), fields.size()))) {
      throw new IllegalArgumentException(
          "this looks like a header, but differs from the table's, %s. Give the file an option of its own, or if this is a row, put the header above it"
              .formatted(shown(String.join(",", header))));
    }
    return Optional.empty();
  }

  /** Whether a row further down is the header, as in files that were joined. */
  boolean isRepeated(List<String> fields) {
    return words.contains(fields.getFirst().strip()) && isWhole(fields, places(fields));
  }

  /** The table is read by its first header, so a later one may only leave things out. */
  private static void requireNoMore(Heading own, String field) {
    Heading later = Heading.parse(own.index(), field);
    boolean addsType = own.type().isEmpty() && !later.type().isEmpty() && !isId(later);
    boolean hasOtherOptions =
        !later.options().isBlank()
            && !later.options().replace(" ", "").equals(own.options().replace(" ", ""));
    if (addsType || hasOtherOptions) {
      throw new IllegalArgumentException(
          "this header has %s, but the table's first has %s. Make them the same, or give the file an option of its own"
              .formatted(shown(later.text()), shown(own.text())));
    }
  }

  /** No id is its own column's name, whatever else differs. */
  private boolean namesKey(List<String> fields) {
    return headings.stream()
        .filter(own -> isId(own) || own.isCalled("id") || own.index() == 0)
        .filter(own -> own.index() < fields.size() && !own.name().isEmpty())
        .anyMatch(own -> namesKey(own, fields));
  }

  /** In another case it may be a row, as ID is in a list of states, unless headers are usual. */
  private boolean namesKey(Heading own, List<String> fields) {
    String field = fields.get(own.index());
    return List.of(own.name(), own.text()).contains(field)
        || (!isGiven && header.size() > 1 && field.strip().equalsIgnoreCase(own.name()));
  }

  private static boolean isId(Heading heading) {
    return heading.type().equals("id");
  }

  private boolean isExactWord(String field) {
    return !field.isBlank()
        && headings.stream().anyMatch(own -> own.text().equals(field) || own.name().equals(field));
  }

  /** A single word in another case may well be a row, as ID is in a list of states. */
  private boolean isWhole(List<String> fields, int[] places) {
    return fields.size() == header.size()
        && Arrays.stream(places).allMatch(place -> place >= 0)
        && (header.size() > 1
            || Heading.parse(0, fields.getFirst()).name().equals(headings.getFirst().name()));
  }

  /** For each column, the field that names it, or -1. */
  private int[] places(List<String> fields) {
    List<Heading> others = parse(fields);
    int[] places = new int[header.size()];
    Arrays.fill(places, -1);
    boolean[] isTaken = new boolean[fields.size()];
    List<BiPredicate<Heading, Heading>> likenesses =
        List.of((own, other) -> own.text().equals(other.text()), LaterHeaders::isAlike);
    for (var likeness : likenesses) {
      for (Heading own : headings) {
        for (int i = 0; i < others.size() && places[own.index()] < 0; i++) {
          if (!isTaken[i] && likeness.test(own, others.get(i))) {
            isTaken[i] = true;
            places[own.index()] = i;
          }
        }
      }
    }
    return places;
  }

  private static boolean isAlike(Heading own, Heading other) {
    if (Header.hasNoKnownType(own) || Header.hasNoKnownType(other)) {
      // As in user:anne, the colon is part of the text.
      return wholeName(other).isCalled(wholeName(own).name());
    }
    ValueType type = ValueType.named(own.type());
    return (own.name().isEmpty() ? other.name().isEmpty() : other.isCalled(own.name()))
        && (own.type().isEmpty()
            || other.type().isEmpty()
            || (type != null && type == ValueType.named(other.type()))
            || (own.type().equals(other.type())
                && (other.group().isEmpty() || own.group().equalsIgnoreCase(other.group()))));
  }

  private static Heading wholeName(Heading heading) {
    return Header.hasNoKnownType(heading) ? heading.asName() : heading;
  }

  private static List<Heading> parse(List<String> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> Heading.parse(i, fields.get(i)))
        .toList();
  }
}
