package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser.AssignmentContext;
import dev.abreast.cypher.grammar.CypherParser.DetailContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.LabelContext;
import dev.abreast.cypher.grammar.CypherParser.LabelsContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.grammar.CypherParser.RemoveContext;
import dev.abreast.cypher.grammar.CypherParser.SignedContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Target;
import dev.abreast.model.VertexId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * The labels and edge types that a definition names, in patterns, tests, writes and plain guards.
 *
 * @param tested those in a test such as {@code WHERE x:Name}, which may be either
 * @param hasAnyLabel whether a pattern may come to a vertex of a label that it doesn't name, as
 *     {@code (x)} and the steps of a chain do. It takes one name to be one variable throughout
 * @param hasAnyType the same for an edge
 */
public record Subjects(
    Set<String> labels,
    Set<String> types,
    Set<String> tested,
    boolean hasAnyLabel,
    boolean hasAnyType) {
  public static final Subjects NONE = new Builder().build();

  private static final int CACHED_CHARS = 1 << 21;
  private static final int CHARS_PER_ENTRY = 128;

  private static final Cache<String, Subjects> ofQueries = new Cache<>(CACHED_CHARS);
  private static final Cache<String, Subjects> ofStatements = new Cache<>(CACHED_CHARS);

  /** It leaves out each guard that is marked as seeing all, and a policy's condition. */
  public static Subjects of(Definition definition) {
    return switch (definition) {
      case Definition.Query query -> of(query.member().query(), false);
      case Definition.Write write -> of(write);
      case Definition.Policy _ -> NONE;
    };
  }

  private static Subjects of(Definition.Write write) {
    var all = new Builder();
    List<Guard> guards = write.commit().guards();
    for (int i = 0; i < guards.size(); i++) {
      if (!write.seesAll(i)) {
        all.add(guards.get(i));
      }
    }
    write.commit().changes().forEach(all::add);
    return all.build();
  }

  /** Those of a query or a statement. A text with faulty syntax has none, since it can't run. */
  public static Subjects of(String text, boolean mayWrite) {
    Cache<String, Subjects> recent = mayWrite ? ofStatements : ofQueries;
    Subjects subjects = recent.get(text);
    if (subjects == null) {
      subjects = read(text, mayWrite);
      recent.put(text, subjects, CHARS_PER_ENTRY + text.length());
    }
    return subjects;
  }

  private static Subjects read(String text, boolean mayWrite) {
    ParseTree tree;
    try {
      tree = mayWrite ? Syntax.parseWriting(text, Edition.NEWEST) : Syntax.parse(text);
    } catch (AbreastException _) {
      return NONE;
    }
    var all = new Builder();
    Trees.getDescendants(tree).forEach(all::add);
    return all.build();
  }

  private static final class Builder {
    private final Set<String> labels = new HashSet<>();
    private final Set<String> types = new HashSet<>();
    private final Set<String> tested = new HashSet<>();

    /** The variables that a pattern has given a label or a type so far. */
    private final Set<String> confined = new HashSet<>();

    private boolean hasAnyLabel;
    private boolean hasAnyType;

    Subjects build() {
      return new Subjects(
          Set.copyOf(labels), Set.copyOf(types), Set.copyOf(tested), hasAnyLabel, hasAnyType);
    }

    void add(ParseTree syntax) {
      switch (syntax) {
        case FillerContext vertex ->
            hasAnyLabel |= !addElement(vertex.variable(), vertex.labels(), labels);
        case RelationshipContext link -> addLink(link);
        case SignedContext operand when operand.labels() != null -> {
          ParseTree whole = operand.getParent();
          boolean isWrite = whole instanceof AssignmentContext || whole instanceof RemoveContext;
          addNames(operand.labels(), isWrite ? labels : tested);
        }
        default -> {}
      }
    }

    private void addLink(RelationshipContext link) {
      // The parts of a group in parentheses come by themselves.
      if (link.group() == null) {
        DetailContext edge = link.detail();
        hasAnyType |= edge == null || !addElement(edge.variable(), edge.labels(), types);
        hasAnyLabel |= link.repeat() != null || (edge != null && edge.length() != null);
      }
    }

    /** Returns whether the element must have one of the names that the text has for it. */
    private boolean addElement(
        @Nullable VariableContext variable, @Nullable LabelsContext names, Set<String> into) {
      boolean isConfined = false;
      if (names != null) {
        addNames(names, into);
        isConfined = partsOf(names).allMatch(each -> each.BANG() == null);
      }
      if (variable != null && isConfined) {
        confined.add(Literals.name(variable));
      }
      return isConfined || (variable != null && confined.contains(Literals.name(variable)));
    }

    private static void addNames(LabelsContext names, Set<String> into) {
      partsOf(names)
          .filter(each -> each.name() != null)
          .forEach(each -> into.add(Literals.name(each.name())));
    }

    private static Stream<LabelContext> partsOf(LabelsContext names) {
      return Trees.getDescendants(names).stream()
          .filter(LabelContext.class::isInstance)
          .map(LabelContext.class::cast);
    }

    void add(Guard guard) {
      switch (guard) {
        case Guard.ByQuery byQuery -> add(of(byQuery.query().query(), false));
        case Guard.Exists exists -> add(exists.target());
        case Guard.Absent absent -> add(absent.target());
      }
    }

    void add(Change change) {
      switch (change) {
        case Change.Cypher(Member statement) -> add(of(statement.query(), true));
        case Change.Put(VertexId vertex, var update) -> {
          add(vertex);
          labels.addAll(update.labels().keySet());
        }
        case Change.Delete(VertexId vertex) -> add(vertex);
        case Change.Link(EdgeId edge, _) ->
            add(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key()));
        case Change.Unlink(EdgePattern edges) -> add(edges);
      }
    }

    private void add(Target target) {
      switch (target) {
        case VertexId vertex -> labels.add(vertex.label());
        case EdgePattern edges -> {
          types.add(edges.type());
          Stream.concat(Stream.ofNullable(edges.from()), Stream.ofNullable(edges.to()))
              .forEach(end -> labels.add(end.label()));
        }
      }
    }

    private void add(Subjects more) {
      labels.addAll(more.labels);
      types.addAll(more.types);
      tested.addAll(more.tested);
      hasAnyLabel |= more.hasAnyLabel;
      hasAnyType |= more.hasAnyType;
    }
  }
}
