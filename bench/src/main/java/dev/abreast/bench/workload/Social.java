package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;
import static dev.abreast.bench.workload.Changes.unlink;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A social network with power-law hubs. Whom users follow and what they like obey Zipf's law, so
 * the most popular user is followed by most of the others. A hot commit is a post of theirs. The
 * first consoles belong to the biggest hubs, and the rest to users at random.
 */
public final class Social implements Workload {
  private static final int FOLLOWS_PER_USER = 20;
  private static final int POSTS_PER_USER = 4;
  private static final int LIKES_PER_USER = 16;
  private static final int HUB_CONSOLES = 10;
  private static final long START_MILLIS = 1_799_000_000_000L;

  /** Each member's name, then its query. */
  private static final List<Map.Entry<String, String>> PANELS =
      List.of(
          Map.entry(
              "timeline",
              """
              MATCH (:User {id: $me})-[:FOLLOWS]->(u:User)-[:POSTED]->(p:Post) \
              RETURN p.id AS post, u.name AS author, p.text AS text, p.at AS at \
              ORDER BY at DESC LIMIT 20\
              """),
          Map.entry(
              "followers",
              "MATCH (:User {id: $me})<-[:FOLLOWS]-(:User) RETURN count(*) AS followers"),
          Map.entry(
              "friends",
              """
              MATCH (me:User {id: $me})-[:FOLLOWS]->(u:User)-[:FOLLOWS]->(me) \
              RETURN u.id AS friend, u.name AS name\
              """),
          Map.entry(
              "myPosts",
              """
              MATCH (:User {id: $me})-[:POSTED]->(p:Post) OPTIONAL MATCH (p)<-[:LIKES]-(fan:User) \
              RETURN p.id AS post, count(fan) AS likes ORDER BY likes DESC LIMIT 10\
              """),
          Map.entry(
              "suggestions",
              """
              MATCH (me:User {id: $me})-[:FOLLOWS]->(:User)-[:FOLLOWS]->(s:User) \
              WHERE s <> me AND NOT EXISTS { (me)-[:FOLLOWS]->(s) } \
              RETURN s.id AS user, count(*) AS shared ORDER BY shared DESC LIMIT 5\
              """));

  private final WorkloadSize scale;
  private final int users;
  private final Zipf popularity;

  public Social(WorkloadSize scale) {
    this.scale = scale;
    users = (int) (scale.edges() / (FOLLOWS_PER_USER + POSTS_PER_USER + LIKES_PER_USER));
    popularity = new Zipf(users);
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(scale, "users", users, 200, this::addUser),
            inBatches(scale, "ties", users, 50, this::addTies)));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          int me =
              console < HUB_CONSOLES
                  ? popularity.keyAt(console)
                  : scale.random("console", console).nextInt(users);
          Map<String, Member> members = new LinkedHashMap<>();
          PANELS.forEach(panel ->
              members.put(panel.getKey(), new Member(panel.getValue(), properties("me", me))));
          return new Group(members, Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    SplittableRandom random = scale.random("traffic", 0);
    return scale.traffic(
        position -> publish(popularity.keyAt(0), position, random),
        position -> ordinary(position, random));
  }

  private void addUser(int number, SplittableRandom random, List<Change> out) {
    out.add(put(user(number), "name", "user" + number, "joined", random.nextInt(2010, 2027)));
    for (int nth = 0; nth < POSTS_PER_USER; nth++) {
      long at = START_MILLIS - random.nextLong(1_000_000_000);
      out.add(put(post(number, nth), "text", "Post " + nth + " of user" + number, "at", at));
      out.add(link(user(number), "POSTED", post(number, nth)));
    }
  }

  private void addTies(int number, SplittableRandom random, List<Change> out) {
    IntStream.generate(() -> popularity.next(random))
        .filter(other -> other != number)
        .distinct()
        .limit(FOLLOWS_PER_USER)
        .forEach(other -> out.add(link(user(number), "FOLLOWS", user(other))));
    Stream.generate(() -> popularPost(random))
        .distinct()
        .limit(LIKES_PER_USER)
        .forEach(post -> out.add(link(user(number), "LIKES", post)));
  }

  /** 60% likes, 15% follows, 15% unfollows and 10% posts, each by any user. */
  private Commit ordinary(long position, SplittableRandom random) {
    int actor = random.nextInt(users);
    int percent = random.nextInt(100);
    if (percent < 60) {
      return Commit.of(
          link(user(actor), "LIKES", popularPost(random)), add(user(actor), "given", 1));
    }
    if (percent < 75) {
      return Commit.of(link(user(actor), "FOLLOWS", user(popularity.next(random))));
    }
    if (percent < 90) {
      return Commit.of(unlink(user(actor), "FOLLOWS", user(popularity.next(random))));
    }
    return publish(actor, position, random);
  }

  /** A new post takes the id of an old one, which goes with all its likes. */
  private Commit publish(int author, long position, SplittableRandom random) {
    VertexId post = post(author, random.nextInt(POSTS_PER_USER));
    long at = START_MILLIS + position * 1000 / scale.commitsPerSecond();
    return Commit.of(
        new Change.Delete(post),
        put(post, "text", "News " + position + " from user" + author, "at", at),
        link(user(author), "POSTED", post));
  }

  private VertexId popularPost(SplittableRandom random) {
    return post(popularity.next(random), random.nextInt(POSTS_PER_USER));
  }

  private static VertexId user(int number) {
    return new VertexId("User", number);
  }

  private static VertexId post(int author, int nth) {
    return new VertexId("Post", (long) author * POSTS_PER_USER + nth);
  }
}
