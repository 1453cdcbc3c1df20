package dev.abreast.view.operator;

import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.Region;

/**
 * Says that a slot holds the distance of a lookup's element from a centre.
 *
 * @param centre reads nothing of that element
 */
public record Nearness(LookupStep step, Position position, Code centre) implements SortKey {
  @Override
  public Region region(Frame frame, double limit, boolean atMost) {
    return atMost && limit >= 0
        ? position.around(centre.scalar().eval(frame), limit)
        : Region.All.EVERYWHERE;
  }
}
