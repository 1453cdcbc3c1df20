package dev.abreast.view.watch;

import java.util.List;

/**
 * Up to two spans that an entry is filed under.
 *
 * @param names the properties without which no vertex is both in it and in the entry's region, as
 *     {@link Event#bits}
 * @param loud the aspects that matter even while an element stays well inside
 */
record Box(long left, long right, long top, long bottom, long names, long loud, Crowd.Entry entry) {
  static Box of(List<Region.Span> spans, Crowd.Entry entry) {
    long[] ends = new long[4];
    long names = entry.neededNames;
    long loud = entry.mask;
    boolean mayBeOdd = false;
    for (int i = 0; i < spans.size(); i++) {
      Region.Span span = spans.get(i);
      ends[2 * i] = span.low();
      ends[2 * i + 1] = span.high();
      loud &= span.low() < span.high() ? ~span.quiet() : -1;
      names |= mayBeOdd ? 0 : span.neededNames();
      mayBeOdd |= span.measure().axis().hasOddValues();
    }
    return new Box(ends[0], ends[1], ends[2], ends[3], names, loud, entry);
  }
}
