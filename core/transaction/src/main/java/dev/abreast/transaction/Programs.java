package dev.abreast.transaction;

import dev.abreast.cypher.Cypher.Source;
import dev.abreast.cypher.Objection;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.syntax.Template;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recent programs. Texts that differ only in the data that are written into them share one
 * compiled program, once their {@link Template} has been seen to give the same tree as one of them.
 */
final class Programs {
  private static final int CACHED_CHARS = 1 << 19;

  private static final Cache<Source, Program> byText = new Cache<>(CACHED_CHARS);
  private static final Cache<Source, Optional<Program>> byTemplate = new Cache<>(CACHED_CHARS / 4);

  /** The templates that one text has had. Most never come again, and are not worth checking. */
  private static final Cache<Source, Boolean> seen = new Cache<>(CACHED_CHARS / 4);

  private Programs() {}

  static Program of(Member member, boolean mayWrite, Edition edition) {
    return of(new Source(member, mayWrite, edition));
  }

  static Program of(Source source) {
    Program program = byText.get(source.key());
    if (program == null) {
      program = make(source);
      byText.put(source.key(), program, source.weight(program.query));
    }
    return program;
  }

  private static Program make(Source source) {
    boolean mayShare =
        source.edition() == Edition.NEWEST && source.policies() == null && !source.isSearchedForm();
    Template template = mayShare ? Template.of(source.text()) : null;
    if (template == null) {
      return new Program(source.check(), source.edition());
    }
    Source general = new Source(template.text(), null, source.mayWrite(), source.edition());
    Optional<Program> shared = byTemplate.get(general);
    if (shared != null && shared.isPresent()) {
      Program program = shared.get();
      return new Program(program, new Filled(program.query, template.values(), source));
    }
    WritingQuery checked = source.check();
    Program own = new Program(checked, source.edition());
    if (shared == null && seen.get(general) == null) {
      seen.put(general, true, general.text().length());
    } else if (shared == null) {
      byTemplate.put(general, ifAlike(general, checked), general.weight(checked.reads()));
    }
    return own;
  }

  private static Optional<Program> ifAlike(Source template, WritingQuery example) {
    try {
      WritingQuery checked = template.check();
      Query one = checked.reads();
      Query other = example.reads();
      boolean isAlike =
          one.shape().equals(other.shape())
              && checked.writes().equals(example.writes())
              && checked.writes().stream().noneMatch(step -> picksSubjectByValue(step.write()))
              && one.columns().equals(other.columns());
      return isAlike ? Optional.of(new Program(checked, template.edition())) : Optional.empty();
    } catch (AbreastException _) {
      return Optional.empty();
    }
  }

  /**
   * The items of a SET are made as one where their subjects are spelled alike. A template doesn't
   * tell which of its literals are equal.
   */
  private static boolean picksSubjectByValue(Write write) {
    return switch (write) {
      case Write.Assign(var items) ->
          items.stream()
              .flatMap(item -> Parts.of(item.subject()))
              .anyMatch(Expr.Parameter.class::isInstance);
      case Write.Merge merge ->
          picksSubjectByValue(merge.onCreate()) || picksSubjectByValue(merge.onMatch());
      case Write.ForEach loop -> loop.body().stream().anyMatch(Programs::picksSubjectByValue);
      case Write.Call call ->
          call.branches().stream()
              .flatMap(branch -> branch.writes().stream())
              .anyMatch(step -> picksSubjectByValue(step.write()));
      case Write.Create _, Write.Delete _ -> false;
    };
  }

  /** A checked template, with the literals of one source. */
  private record Filled(Query template, Map<String, @Nullable Object> literals, Source source)
      implements Query {
    @Override
    public Block shape() {
      return template.shape();
    }

    @Override
    public List<String> columns() {
      return template.columns();
    }

    @Override
    public int slots() {
      return template.slots();
    }

    @Override
    public int repeatedChars() {
      return template.repeatedChars();
    }

    @Override
    public @Nullable Objection objection() {
      return template.objection();
    }

    @Override
    public int lastSearchedStage() {
      return template.lastSearchedStage();
    }

    @Override
    public List<String> parameterNames() {
      return template.parameterNames().stream()
          .filter(name -> !literals.containsKey(name))
          .toList();
    }

    @Override
    public List<@Nullable Object> arguments(Map<String, @Nullable Object> parameters) {
      Map<String, @Nullable Object> all = new HashMap<>(parameters);
      all.putAll(literals);
      try {
        return template.arguments(all);
      } catch (AbreastException _) {
        // The error has to point into the text that was sent.
        return source.check().reads().arguments(parameters);
      }
    }
  }
}
