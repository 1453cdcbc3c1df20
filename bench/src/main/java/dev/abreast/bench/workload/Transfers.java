package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.add;
import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Transfers between two accounts, both drawn by Zipf's law: the smallest commit that must be
 * atomic. Each account has one edge, to its branch. A console watches one branch's total.
 */
public final class Transfers implements Workload {
  private static final int ACCOUNTS_PER_BRANCH = 100;
  private static final String BRANCH_TOTAL =
      """
      MATCH (:Branch {id: $branch})<-[:AT]-(a:Account) \
      RETURN count(*) AS accounts, sum(a.balance) AS total\
      """;

  private final WorkloadSize scale;
  private final int accounts;
  private final int branches;

  public Transfers(WorkloadSize scale) {
    this.scale = scale;
    accounts = (int) scale.edges();
    branches = accounts / ACCOUNTS_PER_BRANCH;
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(scale, "branches", branches, 2000, (n, _, out) -> out.add(put(branch(n)))),
            inBatches(
                scale,
                "accounts",
                accounts,
                1000,
                (n, _, out) -> {
                  out.add(put(account(n), "balance", 1_000_000));
                  out.add(link(account(n), "AT", branch(n % branches)));
                })));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> new Member(BRANCH_TOTAL, properties("branch", console % branches)))
        .map(total -> new Group(Map.of("total", total), Tag.PLAIN));
  }

  @Override
  public Stream<Step> commits() {
    Zipf zipf = new Zipf(accounts);
    SplittableRandom random = scale.random("traffic", 0);
    return LongStream.range(0, Long.MAX_VALUE)
        .mapToObj(_ -> new Step(transfer(zipf, random), false));
  }

  private static Commit transfer(Zipf zipf, SplittableRandom random) {
    int from = zipf.next(random);
    int to;
    do {
      to = zipf.next(random);
    } while (to == from);
    long amount = random.nextLong(1, 1000);
    return Commit.of(add(account(from), "balance", -amount), add(account(to), "balance", amount));
  }

  private static VertexId account(int number) {
    return new VertexId("Account", number);
  }

  private static VertexId branch(int number) {
    return new VertexId("Branch", number);
  }
}
