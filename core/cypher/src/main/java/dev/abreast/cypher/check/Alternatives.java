package dev.abreast.cypher.check;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Edition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the permission in a condition with an OR. {@code (filter AND mine) OR admin} accepts a row
 * only if {@code mine OR admin} does, so that becomes a condition of its own, to be tested first.
 * The same goes for {@code any()}, which is an OR over its list.
 */
final class Alternatives {
  /** How likely an operand of an AND is to be a permission, the likeliest first. */
  enum Role {
    /** It reads the claims, and none of the caller's parameters. */
    TIE,
    STEERED_TIE,
    /** It reads neither, and has no loop, as in {@code l.public}. */
    FIXED,
    FILTER
  }

  /** In a whole query. A copy may hold subqueries with copies, which would double at each depth. */
  private static final int MOST_COPIED_PARTS = 4096;

  private final Edition edition;

  private long copied;

  Alternatives(Edition edition) {
    this.edition = edition;
  }

  /**
   * The conditions, with its permission before each OR that holds more than that.
   *
   * @param loops see {@link TiedLoops#found}
   * @param flags the operands that go before a costly permission, which would else run for all rows
   */
  List<Expr> withPermissions(
      List<Expr> conditions,
      Map<Expr, Expr.Quantified> loops,
      Function<Expr, Role> roles,
      Predicate<Expr> flags) {
    List<Expr> all = new ArrayList<>();
    for (Expr written : conditions) {
      boolean hasPermission =
          (written instanceof Expr.Or || loops.containsKey(written)) && isTie(written, roles);
      Expr condition = hasPermission ? inOrder(written, roles, flags) : written;
      if (hasPermission && copied < MOST_COPIED_PARTS) {
        Expr permission = permissionIn(condition, loops, roles, flags);
        if (!permission.equals(condition)) {
          copied += Parts.of(permission).count();
          all.add(permission);
        }
      }
      all.add(condition);
    }
    return List.copyOf(all);
  }

  private static boolean isTie(Expr test, Function<Expr, Role> roles) {
    return roles.apply(test).compareTo(Role.STEERED_TIE) <= 0;
  }

  private static boolean isCostlyTie(Expr test, Function<Expr, Role> roles) {
    return Forms.isCostly(test) && isTie(test, roles);
  }

  /** An AND under an OR is evaluated in order, so its operands go by their roles. */
  static Expr inOrder(Expr test, Function<Expr, Role> roles, Predicate<Expr> flags) {
    Stream<Expr> operands = test.children().stream().map(each -> inOrder(each, roles, flags));
    return switch (test) {
      case Expr.Or _ -> new Expr.Or(operands.toList());
      case Expr.And _ -> {
        List<Expr> sorted =
            operands
                .map(each -> Map.entry(roles.apply(each), each))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        List<Expr> plain = sorted.stream().takeWhile(each -> !isCostlyTie(each, roles)).toList();
        List<Expr> rest = sorted.subList(plain.size(), sorted.size());
        yield new Expr.And(
            Stream.of(
                    plain.stream(),
                    rest.stream().filter(flags),
                    rest.stream().filter(flags.negate()))
                .flatMap(Function.identity())
                .toList());
      }
      default -> test;
    };
  }

  private Expr permissionIn(
      Expr test,
      Map<Expr, Expr.Quantified> loops,
      Function<Expr, Role> roles,
      Predicate<Expr> flags) {
    Expr.Quantified loop = loops.get(test);
    if (loop != null) {
      Expr kept = permissionIn(loop.test(), loops, roles, flags);
      var wider = new Expr.Quantified(loop.quantifier(), loop.element(), loop.list(), kept);
      if (kept.equals(loop.test()) || TiedLoops.mayFailForSome(wider)) {
        return test;
      }
      return edition.atLeast(Edition.FIFTH) ? TiedLoops.tentativeCopy(loop, kept) : wider;
    }
    if (!(test instanceof Expr.Or || test instanceof Expr.And)) {
      return test;
    }
    List<Expr> operands =
        test.children().stream().map(each -> permissionIn(each, loops, roles, flags)).toList();
    if (test instanceof Expr.Or) {
      return new Expr.Or(operands);
    }
    Role best = operands.stream().map(roles).min(Comparator.naturalOrder()).orElseThrow();
    boolean keepsFlags =
        operands.stream().anyMatch(each -> isCostlyTie(each, roles) && roles.apply(each) == best);
    // It stays an AND, whose operands are tested for being booleans as they were.
    return new Expr.And(
        operands.stream()
            .filter(each -> roles.apply(each) == best || (keepsFlags && flags.test(each)))
            .map(each -> roles.apply(each) == best ? each : Permission.lenient(each, edition))
            .toList());
  }
}
