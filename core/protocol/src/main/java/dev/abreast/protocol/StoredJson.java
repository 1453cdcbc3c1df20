package dev.abreast.protocol;

import dev.abreast.model.Rows;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and results of a commit's queries, as the log and the table of outcomes keep them.
 */
public final class StoredJson {
  private StoredJson() {}

  /**
   * Equal parameters give equal bytes, so a retry is the same commit however it orders its maps.
   */
  public static byte[] encodeParameters(Map<String, @Nullable Object> parameters) {
    return ValueJson.encode(sorted(parameters));
  }

  public static Map<String, @Nullable Object> decodeParameters(byte[] bytes, int from, int to) {
    return JsonInput.read(JsonInput.RESPONSES, bytes, from, to - from, MemberJson::parameters);
  }

  public static byte[] encodeResults(List<Rows> results) {
    return results instanceof EncodedResults encoded
        ? encoded.json.clone()
        : JsonOutput.write(out -> MemberJson.writeResults(out, results));
  }

  /** The list takes no more heap than these bytes: see {@link EncodedResults}. */
  public static List<Rows> decodeResults(byte[] bytes, int from, int to) {
    return new EncodedResults(Arrays.copyOfRange(bytes, from, to));
  }

  private static @Nullable Object sorted(@Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      var sorted = new TreeMap<String, @Nullable Object>();
      map.forEach((name, element) -> sorted.put(name.toString(), sorted(element)));
      return sorted;
    }
    return value instanceof List<?> list ? lazilySorted(list) : value;
  }

  /** Copies an element only while it is written. */
  private static List<@Nullable Object> lazilySorted(List<?> list) {
    return new AbstractList<>() {
      @Override
      public @Nullable Object get(int index) {
        return sorted(list.get(index));
      }

      @Override
      public int size() {
        return list.size();
      }
    };
  }
}
