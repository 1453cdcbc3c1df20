package dev.abreast.view;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.view.plan.SearchRules;
import dev.abreast.view.rewrite.Answer;
import dev.abreast.view.rewrite.Rewriter;
import dev.abreast.view.rewrite.Rewritten;
import dev.abreast.view.terms.PlanningWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives the shape of a query and its arguments, and remembers the recent ones. One text has a shape
 * for each way in which arguments answer the rewriter's questions. Any thread may call it.
 */
final class Shapes {
  /** Past this many shapes all are forgotten. Views keep theirs, so that costs only planning. */
  private static final int MAX_SHAPES = 1024;

  /** The same past this much text, since a long query's tree and plans take megabytes. */
  private static final int MAX_TEXT_CHARS = 1 << 20;

  private final Rewriter rewriter;

  /** Every shape that anything still holds, so that a query in use is never planned twice. */
  private final Interner<Shape> inUse = new Interner<>();

  private final Map<Block, Choice> byTree = new ConcurrentHashMap<>();

  /** The parser gives the same tree again for a recent text, which spares hashing all of it. */
  private final Map<Instance, Choice> byInstance = new ConcurrentHashMap<>();

  private final AtomicInteger shapes = new AtomicInteger();
  private final AtomicLong textChars = new AtomicLong();

  private record Instance(Block tree) {
    @Override
    @SuppressWarnings("ReferenceEquality") // That is the point.
    public boolean equals(@Nullable Object other) {
      return other instanceof Instance that && tree == that.tree;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(tree);
    }
  }

  /** For the answers so far, either the next question or the shape. */
  private record Choice(Map<List<Answer>, Expr> questions, Map<List<Answer>, Shape> shapes) {
    Choice() {
      this(new ConcurrentHashMap<>(1), new ConcurrentHashMap<>(1));
    }

    @Nullable Shape find(@Nullable Object[] arguments) {
      List<Answer> answers = new ArrayList<>();
      for (Expr next = questions.get(answers); next != null; next = questions.get(answers)) {
        answers.add(Answer.to(next, arguments));
      }
      return shapes.get(answers);
    }

    void add(Map<Expr, Answer> asked, Shape shape) {
      List<Answer> answers = new ArrayList<>();
      asked.forEach((question, answer) -> {
        questions.put(List.copyOf(answers), question);
        answers.add(answer);
      });
      shapes.put(answers, shape);
    }
  }

  Shapes(Rewriter rewriter) {
    this.rewriter = rewriter;
  }

  /** The shape of a checked query, whose text has so many characters. */
  Shape of(Block tree, int chars, @Nullable Object[] arguments) {
    Choice choice = byInstance.get(new Instance(tree));
    if (choice == null) {
      charge(chars);
      if (byInstance.size() >= MAX_SHAPES) {
        byInstance.clear();
      }
      choice = byTree.computeIfAbsent(tree, _ -> new Choice());
      byInstance.put(new Instance(tree), choice);
    }
    Shape shape = choice.find(arguments);
    if (shape == null) {
      shape = addShape(choice, tree, arguments);
      shapes.incrementAndGet();
      charge(choice.shapes.size() > 1 ? chars : 0);
    }
    return shape;
  }

  private Shape addShape(Choice choice, Block tree, @Nullable Object[] arguments) {
    return PlanningWork.counted(() -> {
      Rewritten normal = rewriter.normalize(tree, arguments);
      Shape shape = intern(new Shape(normal.with(SearchRules.withSearches(normal.tree()))));
      choice.add(normal.answers(), shape);
      return shape;
    });
  }

  Shape intern(Shape shape) {
    return inUse.intern(shape);
  }

  private void charge(int chars) {
    if (textChars.addAndGet(chars) > MAX_TEXT_CHARS || shapes.get() > MAX_SHAPES) {
      textChars.set(chars);
      shapes.set(0);
      byTree.clear();
      byInstance.clear();
    }
  }
}
