package dev.abreast.protocol;

import dev.abreast.model.Rows;
import java.util.AbstractSequentialList;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;

/**
 * What a commit returned, kept as JSON and decoded anew for each pass over it. A node holds the
 * outcomes of thousands of commits at once, and rows as objects can be over ten times as large.
 */
final class EncodedResults extends AbstractSequentialList<Rows> {
  final byte[] json;
  private final int size;

  /** Decodes them once, so that JSON that can't be read fails here and not in a later pass. */
  EncodedResults(byte[] json) {
    this.json = json;
    size = decode().size();
  }

  @Override
  public ListIterator<Rows> listIterator(int index) {
    return Collections.unmodifiableList(decode()).listIterator(index);
  }

  @Override
  public int size() {
    return size;
  }

  private List<Rows> decode() {
    return JsonInput.read(JsonInput.RESPONSES, json, 0, json.length, MemberJson::readResults);
  }
}
