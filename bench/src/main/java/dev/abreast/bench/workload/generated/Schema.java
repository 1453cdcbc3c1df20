package dev.abreast.bench.workload.generated;

import dev.abreast.bench.workload.Changes;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.Zipf;
import dev.abreast.model.Change;
import dev.abreast.model.DateTime;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Point;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The shape that a seed draws, which is the same at every scale, and its sizes at one scale. */
final class Schema {
  /** How ids are written: 17, "i000000017", or a scrambled string that is not ASCII. */
  enum IdStyle {
    INTEGER,
    PADDED,
    SCRAMBLED
  }

  /** What a time is stored as. */
  enum TimeUnit {
    SECONDS,
    MILLIS,
    MICROS,
    FLOAT_DAYS
  }

  /** The most consoles that one result is meant to have. */
  static final int AUDIENCE = 300;

  static final int WATCHED_TAGS = 2;
  static final int REGIONS = 21;

  /** Deadlines lie within so many days, half of them before the workload's clock starts. */
  static final int DEADLINE_DAYS = 60;

  static final List<String> ZONES =
      List.of("UTC", "Europe/Berlin", "America/St_Johns", "Pacific/Auckland");

  /** Earlier seeds keep the workloads that have been measured. */
  private static final long FIRST_SEED_WITH_FEATURES = 200;

  /** Where the map of positions may start: in Europe, short of the date line, or of a pole. */
  private static final List<Point> CORNERS =
      List.of(Point.geographic(45, 5), Point.geographic(-20, 175), Point.geographic(80, -30));

  private static final double MAP_DEGREES = 10;

  private static final int BOARDS_IN_A_BLOCK = 8;
  private static final int MIN_EDGES_PER_USER = 100;
  private static final long SCATTER = 2_654_435_761L;
  private static final long START_SECONDS = 1_799_000_000L;
  private static final long YEAR_SECONDS = 365L * 24 * 3600;
  private static final Pattern HOP = Pattern.compile("(<?)-(\\[\\w*:([A-Z]+)[^]]*])-(>?)");

  final int teamSize;
  final int boardsPerTenant;
  final int follows;
  final int tagsPerItem;
  final int actsPerItem;

  /** How many custom properties there are, of which each item has two. */
  final int fields;

  /** The share of items whose status is open. Most others are done. */
  final double openShare;

  /** The facet whose values ascend through the file of items, if any. */
  final @Nullable Facet sortedBy;

  /** Whether a board's items stand together in the file. */
  final boolean isClustered;

  final boolean hasFloatAmounts;
  final int users;
  final int boards;
  final int tenants;
  final int items;
  final int tags;
  final int kinds;

  /** Whether it has routes, stored points, Cypher's times and second labels. */
  final boolean hasFeatures;

  final Sites sites;

  private final Map<Label, IdStyle> idStyles = new EnumMap<>(Label.class);
  private final Set<Relation> reversed = EnumSet.noneOf(Relation.class);
  private final TimeUnit timeUnit;
  private final Point corner;
  private final boolean storesZones;
  private final double boardSkew;
  private final double followSkew;
  private final Zipf tagPopularity;
  private final Zipf kindPopularity;

  Schema(WorkloadSize scale) {
    SplittableRandom random = scale.random("schema", 0);
    teamSize = random.nextInt(2, 9);
    boardsPerTenant = logUniform(random, 3, AUDIENCE / teamSize);
    follows = random.nextInt(3, 16);
    tagsPerItem = random.nextInt(1, 4);
    actsPerItem = random.nextInt(1, 6);
    fields = random.nextBoolean() ? random.nextInt(2, 40) : random.nextInt(60, 281);
    openShare = random.nextDouble(0.05, 0.5);
    sortedBy = random.nextInt(3) == 0 ? null : any(random, Facet.SORTABLE);
    isClustered = random.nextBoolean();
    hasFloatAmounts = random.nextBoolean();
    timeUnit = any(random, List.of(TimeUnit.values()));
    boardSkew = random.nextDouble(1, 2.5);
    followSkew = random.nextDouble(1, 2);
    for (Label label : Label.values()) {
      idStyles.put(
          label, random.nextBoolean() ? IdStyle.INTEGER : any(random, List.of(IdStyle.values())));
    }
    Arrays.stream(Relation.values())
        .filter(each -> each != Relation.ROAD && random.nextInt(3) == 0)
        .forEach(reversed::add);
    hasFeatures = scale.seed() >= FIRST_SEED_WITH_FEATURES;
    sites = new Sites(scale, hasFeatures);
    SplittableRandom ofFeatures = scale.random("map", 0);
    corner = any(ofFeatures, CORNERS);
    storesZones = ofFeatures.nextBoolean();

    int edgesPerUser = logUniform(random, MIN_EDGES_PER_USER, 500);
    long wantedUsers = Math.max(scale.consoles(), scale.edges() / edgesPerUser);
    boards =
        (int) Math.max(1, Math.min(wantedUsers, scale.edges() / MIN_EDGES_PER_USER) / teamSize);
    users = boards * teamSize;
    tenants = Math.ceilDiv(boards, boardsPerTenant);
    long edgesOfUsers = (long) users * (2 + follows + WATCHED_TAGS) + boards;
    items =
        (int) ((scale.edges() - edgesOfUsers - sites.roads()) / (4 + tagsPerItem + actsPerItem));
    int least = Math.max(5, scale.consoles() / AUDIENCE);
    tags = Math.max(least, items / logUniform(random, 50, 5000));
    kinds = least * logUniform(random, 1, 10);
    tagPopularity = new Zipf(tags);
    kindPopularity = new Zipf(kinds);
  }

  static <T> T any(SplittableRandom random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static int logUniform(SplittableRandom random, int least, int most) {
    return (int) Math.round(least * Math.pow((double) most / least, random.nextDouble()));
  }

  /** Maps the numbers below {@code count} to each other, so that neighbours end up far apart. */
  static int scatter(int number, int count) {
    return (int) (number * SCATTER % count);
  }

  /** One of the numbers below {@code count}, of which some are far likelier if skew is over 1. */
  static int skewed(SplittableRandom random, int count, double skew) {
    return scatter((int) (count * Math.pow(random.nextDouble(), skew)), count);
  }

  double itemsPerUser() {
    return (double) items / users;
  }

  /** Boards differ in size, but each block of them has the same number of items. */
  int boardOf(int item) {
    double place = (item + 0.5) * boards / items;
    int first = (int) place / BOARDS_IN_A_BLOCK * BOARDS_IN_A_BLOCK;
    int size = Math.min(BOARDS_IN_A_BLOCK, boards - first);
    return first + (int) (size * Math.pow((place - first) / size, boardSkew));
  }

  int teammateOf(int item, SplittableRandom random) {
    return boardOf(item) * teamSize + random.nextInt(teamSize);
  }

  int tenantOfUser(int user) {
    return user / teamSize / boardsPerTenant;
  }

  /** Three users in five are in the first region. */
  static int regionOf(int user) {
    return user % 5 < 3 ? 0 : 1 + user / 5 % (REGIONS - 1);
  }

  /** Each of a user's follows is of one of two others, and moves between them. */
  int followed(WorkloadSize scale, int user, int nth, boolean isSecond) {
    long slot = ((long) user * follows + nth) * 2 + (isSecond ? 1 : 0);
    return skewed(scale.random("followed", slot), users, followSkew);
  }

  int popularTag(SplittableRandom random) {
    return tagPopularity.next(random);
  }

  int tagWithRank(int rank) {
    return tagPopularity.keyAt(rank);
  }

  String popularKind(SplittableRandom random) {
    return kind(kindPopularity.next(random));
  }

  static String kind(int number) {
    return "k" + number;
  }

  /** The time that is this share of the way through a year. */
  Object time(double share) {
    double seconds = START_SECONDS + share * YEAR_SECONDS;
    return switch (timeUnit) {
      case SECONDS -> (Object) (long) seconds;
      case MILLIS -> (Object) (long) (seconds * 1e3);
      case MICROS -> (Object) (long) (seconds * 1e6);
      case FLOAT_DAYS -> (Object) (Math.rint(seconds / 0.0864) / 1e6);
    };
  }

  /** The deadline that this share of all deadlines comes before, to the second. */
  DateTime deadline(double share) {
    long seconds =
        START_SECONDS + (long) ((share - 0.5) * Duration.ofDays(DEADLINE_DAYS).toSeconds());
    // Tokyo's offset doesn't change, so no rules of zones are needed here.
    ZoneOffset offset = storesZones ? ZoneOffset.ofHours(9) : ZoneOffset.UTC;
    return new DateTime(
        LocalDateTime.ofEpochSecond(seconds, 0, offset), offset, storesZones ? "Asia/Tokyo" : null);
  }

  /** The point that is these shares of the way east and north across the map. */
  Point position(double east, double north) {
    double latitude = Math.min(90, corner.y() + north * MAP_DEGREES);
    double longitude = Math.IEEEremainder(corner.x() + east * MAP_DEGREES, 360);
    return Point.geographic(Math.rint(latitude * 1e4) / 1e4, Math.rint(longitude * 1e4) / 1e4);
  }

  /** The side of a square that is as large as the map, in degrees of latitude. */
  double degreesOfSquare() {
    return MAP_DEGREES * Math.sqrt(Math.cos(Math.toRadians(corner.y() + MAP_DEGREES / 2)));
  }

  /** The amount that this share of all amounts lies below. */
  Object amount(double share) {
    long cents = (long) (share * 10_000_000);
    return hasFloatAmounts ? (Object) (cents / 100.0) : (Object) cents;
  }

  /** The word that this share of all names sorts before. */
  static String word(double share, int letters) {
    StringBuilder word = new StringBuilder();
    for (double rest = share; word.length() < letters; rest = rest * 26 % 1) {
      word.append((char) ('a' + (int) (rest * 26)));
    }
    return word.toString();
  }

  IdStyle idStyle(Label label) {
    return idStyles.getOrDefault(label, IdStyle.INTEGER);
  }

  VertexId vertex(Label label, int number) {
    String digits = Integer.toString(number);
    return switch (idStyle(label)) {
      case INTEGER -> new VertexId(label.text, number);
      case PADDED ->
          new VertexId(label.text, "0".repeat(Math.max(0, 9 - digits.length())) + digits);
      case SCRAMBLED -> new VertexId(label.text, "é" + Integer.toHexString(number * (int) SCATTER));
    };
  }

  Change link(VertexId from, Relation relation, VertexId to) {
    return link(from, relation, to, "");
  }

  Change link(VertexId from, Relation relation, VertexId to, String key, Object... properties) {
    EdgeId edge =
        reversed.contains(relation)
            ? new EdgeId(to, relation.name(), from, key)
            : new EdgeId(from, relation.name(), to, key);
    return new Change.Link(edge, Update.setting(Changes.properties(properties)));
  }

  EdgePattern pattern(
      @Nullable VertexId from, Relation relation, @Nullable VertexId to, @Nullable String key) {
    return reversed.contains(relation)
        ? new EdgePattern(to, relation.name(), from, key)
        : new EdgePattern(from, relation.name(), to, key);
  }

  /** The query with each of its hops the way round that this schema stores it. */
  String oriented(String query) {
    return HOP.matcher(query)
        .replaceAll(hop ->
            !reversed.contains(Relation.valueOf(hop.group(3)))
                ? "$0"
                : hop.group(1).isEmpty() ? "<-$2-" : "-$2->");
  }

  @Override
  public String toString() {
    return ("%,d items (%s, sorted by %s), %,d users in teams of %d, %,d tenants, %,d tags, %,d kinds,"
            + " %d custom properties, times in %s, ids %s, reversed %s")
        .formatted(
            items,
            isClustered ? "by board" : "scattered",
            sortedBy == null ? "nothing" : sortedBy,
            users,
            teamSize,
            tenants,
            tags,
            kinds,
            fields,
            timeUnit,
            idStyles,
            reversed);
  }
}
