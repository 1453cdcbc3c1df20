package dev.abreast.view;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.Cache;
import dev.abreast.model.Member;
import dev.abreast.view.plan.SearchRules;
import dev.abreast.view.rewrite.Answer;
import dev.abreast.view.rewrite.Rewriter;
import dev.abreast.view.rewrite.Rewritten;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives the shape of a member, and remembers the texts that lead to each. One text has a shape for
 * each way in which arguments answer the rewriter's questions. Any thread may call it.
 *
 * <p>An application may have thousands of texts in use, and each takes a millisecond to parse and
 * rewrite. So a text is remembered without its tree, and doesn't keep its shapes alive.
 */
final class Shapes {
  /** What a text weighs besides its characters. */
  private static final int TEXT_WEIGHT = 128;

  /** Past this many shapes that are not the first of their texts, all texts are forgotten. */
  private static final int MOST_FURTHER_SHAPES = 2048;

  /** Trees are forgotten past this much text, since a long query's tree takes megabytes. */
  private static final int MOST_TREE_CHARS = 1 << 20;

  private static final int MOST_TREES = 1024;

  private final Rewriter rewriter;

  /** Every shape that anything still holds, so that a query in use is never planned twice. */
  private final Interner<Shape> inUse = new Interner<>();

  /** Binding copies lists and maps, and no request is charged for a definition's or a token's. */
  private final Interner<Object> collections = new Interner<>();

  private final Cache<Cypher.Source, Text> texts;

  /** For new texts that differ from a recent one only in their literals. */
  private final Map<Block, Choice> byTree = new ConcurrentHashMap<>();

  private final AtomicInteger furtherShapes = new AtomicInteger();
  private final AtomicLong treeChars = new AtomicLong();

  private record Text(Query.Binder binder, List<String> columns, boolean mayHide, Choice choice) {}

  /** For the answers so far, either the next question or the shape. */
  private record Choice(
      Map<List<Answer>, Expr> questions, Map<List<Answer>, WeakReference<Shape>> shapes) {
    Choice() {
      this(new ConcurrentHashMap<>(1), new ConcurrentHashMap<>(1));
    }

    @Nullable Shape find(@Nullable Object[] arguments) {
      List<Answer> answers = new ArrayList<>();
      for (Expr next = questions.get(answers); next != null; next = questions.get(answers)) {
        answers.add(Answer.to(next, arguments));
      }
      WeakReference<Shape> known = shapes.get(answers);
      return known == null ? null : known.get();
    }

    void add(Map<Expr, Answer> asked, Shape shape) {
      List<Answer> answers = new ArrayList<>();
      asked.forEach((question, answer) -> {
        questions.putIfAbsent(List.copyOf(answers), question);
        answers.add(answer);
      });
      shapes.put(answers, new WeakReference<>(shape));
    }
  }

  /** It remembers texts of about so many characters in all. */
  Shapes(Rewriter rewriter, long textChars) {
    this.rewriter = rewriter;
    texts = new Cache<>(textChars);
  }

  /** As {@link Planner#key}. */
  ShapeKey keyOf(Member member) {
    var source = new Cypher.Source(member, false, Edition.NEWEST);
    Text text = texts.get(source);
    if (text == null) {
      Query query = Cypher.parse(member);
      int chars = source.weight(query);
      text =
          new Text(
              query.binder(),
              query.columns(),
              query.mayHide(member),
              choiceOf(query.shape(), chars));
      texts.put(source, text, chars + TEXT_WEIGHT);
    }
    @Nullable Object[] arguments = text.binder.arguments(member.params()).toArray();
    for (int i = 0; i < arguments.length; i++) {
      Object value = arguments[i];
      if (value instanceof List || value instanceof Map) {
        arguments[i] = collections.intern(value);
      }
    }
    Shape shape = text.choice.find(arguments);
    return new ShapeKey(
        shape == null ? rewrite(member, arguments, text.choice) : shape,
        text.columns,
        arguments,
        text.mayHide);
  }

  Shape intern(Shape shape) {
    return inUse.intern(shape);
  }

  private Choice choiceOf(Block tree, int chars) {
    if (treeChars.addAndGet(chars) > MOST_TREE_CHARS || byTree.size() > MOST_TREES) {
      treeChars.set(chars);
      byTree.clear();
    }
    return byTree.computeIfAbsent(tree, _ -> new Choice());
  }

  private Shape rewrite(Member member, @Nullable Object[] arguments, Choice choice) {
    Rewritten normal = rewriter.normalize(Cypher.parse(member).shape(), arguments);
    Shape shape = intern(new Shape(normal.with(SearchRules.withSearches(normal.tree()))));
    choice.add(normal.answers(), shape);
    if (choice.shapes.size() > 1 && furtherShapes.incrementAndGet() > MOST_FURTHER_SHAPES) {
      furtherShapes.set(0);
      texts.clear();
      byTree.clear();
    }
    return shape;
  }
}
