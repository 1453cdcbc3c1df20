package dev.abreast.view.tck;

import dev.abreast.model.CompoundType;
import dev.abreast.model.Edge;
import dev.abreast.model.Path;
import dev.abreast.model.Vertex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads the TCK's notation for values, without the help of the parser under test. */
final class Notation {
  record Node(Set<String> labels, Object properties) {}

  record Relationship(String type, Object properties) {}

  /** Nodes, with an arrow and a relationship before each but the first. */
  record Walk(List<Object> steps) {}

  private static final Pattern TOKEN =
      Pattern.compile(
          "'(?:\\\\.|[^'\\\\])*+'|`[^`]*`|-?\\.?\\d[\\d.]*(?:[eE]-?\\d+)?|\\w+|<-|->|\\S",
          Pattern.DOTALL);

  private final Deque<String> tokens = new ArrayDeque<>();

  private Notation(String text) {
    TOKEN.matcher(text).results().forEach(token -> tokens.add(token.group()));
  }

  static Object parse(String text) {
    return new Notation(text).value();
  }

  /** A returned value as the notation would give it. */
  static Object of(Object value) {
    return switch (value) {
      case Vertex vertex -> {
        Map<String, Object> properties = new HashMap<>(vertex.properties());
        if (!Setup.isMadeUp(vertex.id().id())) {
          properties.put("id", vertex.id().id());
        }
        Set<String> labels = new HashSet<>(vertex.labels());
        labels.remove(Setup.NO_LABEL);
        yield new Node(labels, of(properties));
      }
      case Edge edge -> new Relationship(edge.id().type(), of(edge.properties()));
      case Path path -> {
        List<Object> steps = new ArrayList<>(List.of(of(path.vertices().getFirst())));
        for (int i = 0; i < path.edges().size(); i++) {
          Edge edge = path.edges().get(i);
          steps.add(edge.id().from().equals(path.vertices().get(i).id()) ? "-" : "<-");
          steps.add(of(edge));
          steps.add(of(path.vertices().get(i + 1)));
        }
        yield new Walk(steps);
      }
      case List<?> list ->
          list.stream().filter(each -> !Setup.NO_LABEL.equals(each)).map(Notation::of).toList();
      case Map<?, ?> map -> {
        Map<Object, Object> converted = new TreeMap<>();
        map.forEach((key, element) -> converted.put(key, of(element)));
        converted.values().removeIf(Setup::isMadeUp);
        yield converted;
      }
      // The TCK writes both zeros as 0.0.
      case Double real -> Double.valueOf(real + 0.0);
      case null, default -> CompoundType.of(value) == null ? value : value.toString();
    };
  }

  private Object value() {
    String token = tokens.pop();
    return switch (token) {
      case "null" -> null;
      case "true", "false" -> Boolean.valueOf(token);
      case "[" -> take(":") ? relationship() : list();
      case "{" -> map();
      case "(" -> node();
      case "<" -> walk();
      case String text when text.startsWith("'") ->
          text.substring(1, text.length() - 1).replaceAll("\\\\(['\"\\\\])", "$1");
      case String integer when integer.matches("-?\\d+") -> Long.valueOf(integer);
      default -> Double.valueOf(token);
    };
  }

  private Object list() {
    List<Object> elements = new ArrayList<>();
    while (!take("]")) {
      elements.add(value());
      take(",");
    }
    return elements;
  }

  private Object map() {
    Map<String, Object> entries = new TreeMap<>();
    while (!take("}")) {
      String key = tokens.pop().replace("`", "");
      take(":");
      entries.put(key, value());
      take(",");
    }
    return entries;
  }

  private Object node() {
    Set<String> labels = new HashSet<>();
    while (take(":")) {
      labels.add(tokens.pop());
    }
    return new Node(labels, propertiesUpTo(")"));
  }

  private Object relationship() {
    return new Relationship(tokens.pop(), propertiesUpTo("]"));
  }

  private Object propertiesUpTo(String end) {
    Object properties = take("{") ? map() : Map.of();
    take(end);
    return properties;
  }

  private Object walk() {
    List<Object> steps = new ArrayList<>(List.of(value()));
    while (!take(">")) {
      steps.add(tokens.pop());
      steps.add(value());
      tokens.pop();
      steps.add(value());
    }
    return new Walk(steps);
  }

  private boolean take(String token) {
    return token.equals(tokens.peek()) && tokens.pop() != null;
  }
}
