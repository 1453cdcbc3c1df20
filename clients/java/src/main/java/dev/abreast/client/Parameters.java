package dev.abreast.client;

import dev.abreast.model.Member;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A group is sent again at each resume, by when the caller may have changed its parameters. */
final class Parameters {
  private Parameters() {}

  /**
   * The same members, sharing no map or list with the caller. A state shows them, so none can be
   * changed.
   */
  static Map<String, Member> detach(Map<String, Member> members) {
    var copies = new LinkedHashMap<String, Member>();
    members.forEach((name, member) -> copies.put(name, detach(member)));
    return Collections.unmodifiableMap(copies);
  }

  static Member detach(Member member) {
    return member.withParams(copy(member.params()));
  }

  private static Map<String, @Nullable Object> copy(Map<?, ? extends @Nullable Object> map) {
    var copy = new LinkedHashMap<String, @Nullable Object>();
    map.forEach((name, value) -> copy.put(name.toString(), copyValue(value)));
    return Collections.unmodifiableMap(copy);
  }

  private static @Nullable Object copyValue(@Nullable Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Parameters::copyValue).toList();
    }
    return value instanceof Map<?, ?> map ? copy(map) : value;
  }
}
