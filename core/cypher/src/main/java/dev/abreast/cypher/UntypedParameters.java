package dev.abreast.cypher;

import dev.abreast.cypher.check.ComparedParameters;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parameters by which a console could get past a write's guard, by sending text for a
 * number or the like. No node serves such a write to a console.
 */
public final class UntypedParameters {
  private static final int CACHED_CHARS = 1 << 20;
  private static final int CHARS_PER_ENTRY = 256;

  private record Text(String query, boolean wantsRow) {}

  private static final Cache<Text, ComparedParameters> recent = new Cache<>(CACHED_CHARS);
  private static final Cache<String, Set<String>> ofStatements = new Cache<>(CACHED_CHARS);

  private UntypedParameters() {}

  /** What is wrong and how to mend it, or null if the definition has no such parameter. */
  public static @Nullable String faultOf(Definition definition) {
    NavigableSet<String> names =
        definition instanceof Definition.Write write && write.allowsConsoles()
            ? of(write)
            : Collections.emptyNavigableSet();
    return names.isEmpty()
        ? null
        : ("a guard compares $%s, and could hold if a console sends a value of another type."
                + " Declare the type, as in \"types\": {\"%s\": \"INTEGER | FLOAT\"}")
            .formatted(String.join(", $", names), names.first());
  }

  private static NavigableSet<String> of(Definition.Write write) {
    NavigableSet<String> trusted = new TreeSet<>();
    Set<String> typed = new HashSet<>(write.types().keySet());
    List<Set<String>> linked = new ArrayList<>();
    for (Guard each : write.commit().guards()) {
      if (each instanceof Guard.ByQuery guard) {
        ComparedParameters compared =
            comparedIn(new Text(guard.query().query(), guard instanceof Guard.Some));
        Set<String> fixed = guard.query().params().keySet();
        trusted.addAll(without(compared.trusted(), fixed));
        without(compared.equated(), fixed).stream()
            .filter(name -> converts(write, name))
            .forEach(trusted::add);
        typed.addAll(without(compared.tested(), fixed));
        for (Set<String> alike : compared.linked()) {
          if (alike.stream().noneMatch(name -> isWithin(name, fixed))) {
            linked.add(alike);
          } else {
            typed.addAll(without(alike, fixed));
          }
        }
      }
    }
    for (int known = 0; known != typed.size(); ) {
      known = typed.size();
      linked.stream()
          .filter(alike -> alike.stream().anyMatch(name -> isWithin(name, typed)))
          .forEach(typed::addAll);
    }
    return trusted.stream()
        .filter(name -> !isWithin(name, typed))
        .map(UntypedParameters::wholeOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether it is one of these, or a part of one. */
  private static boolean isWithin(String name, Set<String> wholes) {
    return wholes.stream().anyMatch(whole -> (name + ".").startsWith(whole + "."));
  }

  private static String wholeOf(String name) {
    return name.replaceFirst("\\..*", "");
  }

  private static boolean converts(Definition.Write write, String parameter) {
    return write.commit().changes().stream()
        .anyMatch(change ->
            change instanceof Change.Cypher(Member statement)
                && !statement.params().containsKey(wholeOf(parameter))
                && convertedBy(statement.query()).stream()
                    .anyMatch(name ->
                        isWithin(name, Set.of(parameter)) || isWithin(parameter, Set.of(name))));
  }

  private static Set<String> convertedBy(String statement) {
    Set<String> converted = ofStatements.get(statement);
    if (converted == null) {
      try {
        var source = new Cypher.Source(new Member(statement), true, Edition.NEWEST);
        converted = ComparedParameters.convertedBy(source.check());
      } catch (AbreastException _) {
        converted = Set.of();
      }
      ofStatements.put(statement, converted, CHARS_PER_ENTRY + statement.length());
    }
    return converted;
  }

  private static List<String> without(Set<String> names, Set<String> others) {
    return names.stream().filter(name -> !isWithin(name, others)).toList();
  }

  private static ComparedParameters comparedIn(Text text) {
    ComparedParameters compared = recent.get(text);
    if (compared == null) {
      compared = read(text);
      recent.put(text, compared, CHARS_PER_ENTRY + text.query.length());
    }
    return compared;
  }

  /** A faulty text is refused for its own fault. */
  private static ComparedParameters read(Text text) {
    try {
      var source = new Cypher.Source(new Member(text.query), false, Edition.NEWEST);
      return ComparedParameters.of(source.check().reads(), text.wantsRow);
    } catch (AbreastException _) {
      return new ComparedParameters(Set.of(), Set.of(), Set.of(), List.of());
    }
  }
}
