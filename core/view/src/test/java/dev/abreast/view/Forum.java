package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The commits of a graph with hubs, of any size, for comparing what two queries cost.
 *
 * <pre>
 * (User {name})-[:FOLLOWS]->(User)-[:WROTE]->(Post {at, score, topic, echo})-[:ON]->(Board {title, visits})
 * (User)-[:LIKES]->(Post)-[:TAGGED]->(Tag)        (User)-[:READS]->(Board)
 * </pre>
 *
 * <p>No two posts have the same time, and no edge has a parallel one.
 */
final class Forum {
  static final int BOARDS = 4;

  final int users;
  final int topics;

  private final Random random = new Random(1);
  private int posts;
  private int changes;

  /** One with ten posts for each user. */
  Forum(int users) {
    this.users = users;
    this.topics = Math.max(2, users / 2);
  }

  List<Commit> population() {
    List<Commit> commits = new ArrayList<>();
    List<Change> batch = new ArrayList<>();
    for (int i = 0; i < users; i++) {
      batch.add(put(user(i), Map.of("name", "u" + i)));
      batch.add(put(new VertexId("Tag", i), Map.of()));
      batch.add(put(board(i % BOARDS), Map.of("title", "b" + i % BOARDS, "visits", 0L)));
    }
    for (int i = 0; i < users; i++) {
      batch.add(link(user(i), "READS", board(i % BOARDS)));
      for (int j = 0; j < Math.min(20, users / 2); j++) {
        batch.add(link(user(i), "FOLLOWS", anyUser()));
      }
    }
    commits.add(new Commit(List.of(), batch));
    while (posts < 10 * users) {
      commits.add(newPost(anyUser()));
    }
    return commits;
  }

  /** The next commit. Many concern user 0, who is the one that the queries ask about. */
  Commit next() {
    VertexId post = new VertexId("Post", random.nextInt(posts));
    return switch (changes++ % 8) {
      case 0 -> newPost(anyUser());
      case 1 -> newPost(user(0));
      case 2 -> Commit.of(put(post, Map.of("score", random.nextLong(100))));
      case 3 -> Commit.of(link(anyUser(), "LIKES", post));
      case 4 -> Commit.of(put(board(random.nextInt(BOARDS)), Map.of("visits", (long) changes)));
      case 5 -> Commit.of(link(user(0), "FOLLOWS", user(changes % users)));
      case 6 -> Commit.of(link(user(0), "LIKES", post));
      default -> Commit.of(unlink(user(0), "FOLLOWS", user((changes - 2) % users)));
    };
  }

  private Commit newPost(VertexId author) {
    var post = new VertexId("Post", posts++);
    List<Change> all = new ArrayList<>();
    all.add(
        put(
            post,
            Map.of(
                "at", (long) posts,
                "score", random.nextLong(100),
                "topic", random.nextLong(topics),
                "echo", random.nextLong(topics))));
    all.add(link(author, "WROTE", post));
    all.add(link(post, "ON", board(random.nextInt(BOARDS))));
    for (int i = random.nextInt(Math.min(8, users / 2)); i > 0; i--) {
      all.add(link(anyUser(), "LIKES", post));
      all.add(link(post, "TAGGED", new VertexId("Tag", random.nextInt(users))));
    }
    return new Commit(List.of(), all);
  }

  private VertexId anyUser() {
    return user(random.nextInt(users));
  }

  private static VertexId user(int id) {
    return new VertexId("User", id);
  }

  private static VertexId board(int id) {
    return new VertexId("Board", id);
  }
}
