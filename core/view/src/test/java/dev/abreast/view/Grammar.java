package dev.abreast.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws texts from a file of sections. Each line under {@code [name]} is one form of that name. In
 * a form, {@code @name(x)} stands for any form of a section with x in place of each {@code #}, and
 * <code>{{a;b}}</code> for a or b. An indented line goes on with the one before it.
 */
final class Grammar {
  private static final Pattern CHOICE = Pattern.compile("\\{\\{((?:(?!\\{\\{).)*?)}}");
  private static final Pattern REFERENCE = Pattern.compile("@(\\w+)\\(([\\w.]*)\\)");

  final Map<String, List<String>> sections = new LinkedHashMap<>();

  private final Map<String, List<String>> borrowed = new HashMap<>();

  /** One whose forms may also refer to the sections of another. */
  Grammar(String resource, Grammar base) {
    this(resource);
    borrowed.putAll(base.sections);
  }

  Grammar(String resource) {
    List<String> forms = new ArrayList<>();
    for (String line : read(resource).replaceAll("\n +", " ").lines().toList()) {
      if (line.matches("\\[\\w+]")) {
        forms = new ArrayList<>();
        sections.put(line.substring(1, line.length() - 1), forms);
      } else if (!line.isBlank() && !line.startsWith("//")) {
        forms.add(line);
      }
    }
  }

  String draw(String section, Random random) {
    return draw(section, _ -> random);
  }

  /** The same, with a source of choices for each section. */
  String draw(String section, Function<String, Random> choices) {
    return draw(section, "", choices);
  }

  private String draw(String section, String subject, Function<String, Random> choices) {
    Random random = choices.apply(section);
    String text =
        pick(requireNonNull(sections.getOrDefault(section, borrowed.get(section)), section), random)
            .replace("#", subject);
    for (Matcher found = CHOICE.matcher(text); found.find(); found = CHOICE.matcher(text)) {
      String choice = pick(List.of(found.group(1).split(";", -1)), random);
      text = text.substring(0, found.start()) + choice + text.substring(found.end());
    }
    return REFERENCE
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement(draw(found.group(1), found.group(2), choices)));
  }

  static <T> T pick(List<T> options, Random random) {
    return options.get(random.nextInt(options.size()));
  }

  /** A form with a subject in place of each {@code #}. */
  String drawFor(String section, String subject, Random random) {
    return draw(section, subject, _ -> random);
  }

  private static String read(String resource) {
    try (var in = requireNonNull(Grammar.class.getResourceAsStream(resource), resource)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
