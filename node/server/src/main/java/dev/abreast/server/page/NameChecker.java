package dev.abreast.server.page;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toSet;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Mentions;
import dev.abreast.cypher.Mentions.Mention;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Checks the names in some queries against those of a graph. */
final class NameChecker {
  static final int MOST_NOTICES = 20;

  /** Parsing takes a thread until it ends, and the result is kept until the last member's has. */
  static final int MOST_CHARS = 64 << 10;

  // These two bound the search for the nearest name.
  private static final int MOST_COMPARED = 2000;
  private static final int COMPARED_CHARS = 48;

  private final SchemaScan scan;
  private final Snapshot graph;
  private final Map<String, SchemaScan.Sample> samples = new HashMap<>();
  private final Set<List<Object>> told = new HashSet<>();

  private NameChecker(Snapshot graph) {
    this.scan = new SchemaScan(graph);
    this.graph = graph;
  }

  /**
   * The members' texts, by their names.
   *
   * @throws AbreastException {@code too_large} if they are too long to check
   */
  static Map<String, String> textsOf(Map<String, Member> members, Definitions definitions) {
    Map<String, String> texts = new LinkedHashMap<>();
    members.forEach((name, member) -> texts.put(name, textOf(member, definitions)));
    if (texts.values().stream().mapToLong(String::length).sum() > MOST_CHARS) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE, "notices are for at most " + MOST_CHARS + " characters of queries");
    }
    return texts;
  }

  /**
   * The first notices about some members. They may be Cypher writes too, and a name that one of
   * them writes counts as known. A faulty member has none, since running it says what is wrong.
   */
  static List<Notice> check(Map<String, String> texts, Snapshot graph) {
    Map<String, Mentions> mentions = new LinkedHashMap<>();
    texts.forEach((name, text) -> mentionsIn(text).ifPresent(found -> mentions.put(name, found)));
    Set<String> written =
        mentions.values().stream().flatMap(each -> each.written().stream()).collect(toSet());
    var reader = new NameChecker(graph);
    return mentions.entrySet().stream()
        .flatMap(member ->
            member.getValue().read().stream()
                .filter(mention -> !written.contains(mention.name()))
                .flatMap(mention -> reader.notice(member.getKey(), mention).stream()))
        .limit(MOST_NOTICES)
        .toList();
  }

  private static String textOf(Member member, Definitions definitions) {
    return member.name() != null
            && definitions.find(member.name()) instanceof Definition.Query query
        ? query.member().query()
        : member.query();
  }

  private static Optional<Mentions> mentionsIn(String text) {
    try {
      return Optional.of(Mentions.in(Cypher.parse(text)));
    } catch (AbreastException notAQuery) {
      try {
        return Optional.of(Mentions.in(Cypher.parseWriting(text)));
      } catch (AbreastException faulty) {
        return Optional.empty();
      }
    }
  }

  private Optional<Notice> notice(String member, Mention mention) {
    String name = mention.name();
    String holder = lacking(mention);
    if (holder == null || !told.add(List.of(member, mention.kind(), name, holder))) {
      return Optional.empty();
    }
    String kind = mention.kind().name().toLowerCase(Locale.ROOT);
    String nearest = nearest(name, rivals(mention));
    String message =
        "no %s has the %s %s".formatted(holder, kind, Literals.quote(name))
            + (nearest == null ? "" : "; the nearest is " + Literals.quote(nearest));
    return Optional.of(new Notice(member, kind, name, nearest, message));
  }

  /** What is known never to have the name, or null if something may have it. */
  private @Nullable String lacking(Mention mention) {
    String name = mention.name();
    return switch (mention.kind()) {
      case LABEL ->
          graph.estimates().vertices(Name.of(name)) > 0 || isOther(name) ? null : "vertex";
      case TYPE -> graph.estimates().edges(Name.of(name)) > 0 ? null : "edge";
      case PROPERTY -> {
        SchemaScan.Sample sample = sampleOf(mention.owner());
        if (sample != null && sample.isWhole()) {
          yield sample.properties().contains(name) ? null : mention.owner();
        }
        yield graph.mask(Name.of(name)) != Keys.ALL_PROPERTIES ? null : "vertex or edge";
      }
    };
  }

  /** The names that may have been meant. A label's own properties come first, and so win ties. */
  private Stream<String> rivals(Mention mention) {
    return switch (mention.kind()) {
      case LABEL ->
          Stream.concat(scan.firstLabels().map(Name::text), graph.otherLabelsInUse().all());
      case TYPE -> scan.types().map(Name::text);
      case PROPERTY -> {
        SchemaScan.Sample sample = sampleOf(mention.owner());
        yield Stream.of(
                sample == null ? Stream.<String>of() : sample.properties().stream(),
                Stream.of(Entities.ID),
                sample != null && sample.isWhole() ? Stream.<String>of() : scan.properties())
            .flatMap(names -> names);
      }
    };
  }

  /** Null unless the label has vertices, and is the first label of them all. */
  private SchemaScan.@Nullable Sample sampleOf(@Nullable String label) {
    return label == null || isOther(label) || graph.estimates().vertices(Name.of(label)) == 0
        ? null
        : samples.computeIfAbsent(label, _ -> scan.sample(Name.of(label), _ -> {}));
  }

  private boolean isOther(String label) {
    return !graph.otherLabelsInUse().carriersOf(label).isEmpty();
  }

  /**
   * The rival that the fewest edits lead to, unless those rewrite most of it. A name is seldom
   * wrong at its start, so of two that tie, one with the same initial wins.
   */
  private static @Nullable String nearest(String name, Stream<String> rivals) {
    record Rival(String name, int edits, int length, boolean startsOtherwise) {}
    String wrong = folded(name);
    return rivals
        .limit(MOST_COMPARED)
        .map(rival -> {
          String right = folded(rival);
          return new Rival(
              rival,
              new DamerauLevenshteinDistance().apply(wrong, right),
              Math.max(wrong.length(), right.length()),
              !wrong.regionMatches(0, right, 0, 1));
        })
        .filter(rival -> !rival.name().equals(name) && 3 * rival.edits() <= 2 * rival.length())
        .min(comparingInt(Rival::edits).thenComparing(Rival::startsOtherwise))
        .map(Rival::name)
        .orElse(null);
  }

  private static String folded(String name) {
    return name.substring(0, Math.min(name.length(), COMPARED_CHARS)).toLowerCase(Locale.ROOT);
  }
}
