package dev.abreast.oracle;

import java.util.List;
import java.util.stream.Stream;

/** The variables in scope at one point of a random query, and what each holds. Immutable. */
record Names(List<Name> all) {
  static final Names NONE = new Names(List.of());

  enum Kind {
    VERTEX,
    EDGE,
    PATH,
    NUMBER,
    STRING,
    BOOLEAN,
    NUMBERS,
    VERTICES,
    EDGES,
    /** A number that moves with the clock. */
    CLOCK,
    ANY
  }

  record Name(String text, Kind kind) {}

  Names with(String text, Kind kind) {
    return with(new Names(List.of(new Name(text, kind))));
  }

  Names with(Names more) {
    return new Names(Stream.concat(all.stream(), more.all().stream()).toList());
  }

  List<String> of(Kind... kinds) {
    return all.stream()
        .filter(name -> List.of(kinds).contains(name.kind()))
        .map(Name::text)
        .toList();
  }

  String joined() {
    return String.join(", ", of(Kind.values()));
  }
}
