package dev.abreast.view.operator.lookup;

import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.operator.walk.Position;
import dev.abreast.view.watch.Region;
import java.util.BitSet;

/**
 * Says that a slot holds the distance of a lookup's element from a centre.
 *
 * @param centre doesn't name that element, but may read it through an alias
 */
public record Nearness(LookupStep step, Position position, Code centre) implements SortKey {
  @Override
  public BitSet reads() {
    return centre.reads();
  }

  @Override
  public Region region(Frame frame, double limit, boolean atMost) {
    return atMost && limit >= 0
        ? position.around(centre.scalar().eval(frame), limit)
        : Region.All.EVERYWHERE;
  }
}
