package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Point;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Trucks on a map that straddles the date line, one for each edge. Each console shows where about
 * 100 of them are: every other one those in a circle, and the rest those in a viewport. A commit
 * moves one truck, to within a few kilometres of its home.
 */
public final class Trucks implements Workload {
  private static final int TRUCKS_IN_VIEW = 100;
  private static final int TRUCKS_A_DEPOT = 100;
  private static final double METRES_A_DEGREE = 111_195;

  /** The map is a square on the equator, this many degrees each way. */
  private static final double DEGREES = 30;

  private static final double ROAMING_DEGREES = 0.02;
  private static final double STEPS_A_DEGREE = 1e5;

  private static final String CIRCLE =
      "MATCH (t:Truck) WHERE point.distance(t.at, $centre) < $metres RETURN t.id, t.at";
  private static final String VIEWPORT =
      "MATCH (t:Truck) WHERE point.withinBBox(t.at, $lowerLeft, $upperRight) RETURN t.id, t.at";

  private final WorkloadSize scale;
  private final int trucks;

  /** The side of a square that holds the trucks of one view. */
  private final double viewDegrees;

  public Trucks(WorkloadSize scale) {
    this.scale = scale;
    trucks = (int) scale.edges();
    viewDegrees = DEGREES * Math.sqrt((double) TRUCKS_IN_VIEW / trucks);
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(
                scale,
                "depots",
                Math.ceilDiv(trucks, TRUCKS_A_DEPOT),
                2000,
                (n, _, out) -> out.add(put(vertex("Depot", n)))),
            inBatches(
                scale,
                "trucks",
                trucks,
                1000,
                (n, random, out) -> {
                  out.add(put(vertex("Truck", n), "at", nearHome(n, random)));
                  out.add(link(vertex("Truck", n), "OF", vertex("Depot", n / TRUCKS_A_DEPOT)));
                })));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          Point centre = anywhere(scale.random("view", console));
          double metres = viewDegrees / Math.sqrt(Math.PI) * METRES_A_DEGREE;
          double half = viewDegrees / 2;
          Member map =
              console % 2 == 0
                  ? new Member(CIRCLE, properties("centre", centre, "metres", metres))
                  : new Member(
                      VIEWPORT,
                      properties(
                          "lowerLeft", moved(centre, -half, -half),
                          "upperRight", moved(centre, half, half)));
          return new Group(Map.of("map", map), Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    SplittableRandom random = scale.random("traffic", 0);
    return Stream.generate(() -> {
      int truck = random.nextInt(trucks);
      return new Step(Commit.of(put(vertex("Truck", truck), "at", nearHome(truck, random))), false);
    });
  }

  private Point nearHome(int truck, SplittableRandom random) {
    return moved(
        anywhere(scale.random("home", truck)),
        random.nextDouble(-ROAMING_DEGREES, ROAMING_DEGREES),
        random.nextDouble(-ROAMING_DEGREES, ROAMING_DEGREES));
  }

  private static Point anywhere(SplittableRandom random) {
    return moved(
        Point.geographic(0, 180),
        random.nextDouble(-DEGREES / 2, DEGREES / 2),
        random.nextDouble(-DEGREES / 2, DEGREES / 2));
  }

  /** It is rounded to about a metre, as a receiver reports it. */
  private static Point moved(Point from, double north, double east) {
    return Point.geographic(
        Math.rint((from.y() + north) * STEPS_A_DEGREE) / STEPS_A_DEGREE,
        Math.rint(Math.IEEEremainder(from.x() + east, 360) * STEPS_A_DEGREE) / STEPS_A_DEGREE);
  }

  private static VertexId vertex(String label, long number) {
    return new VertexId(label, number);
  }
}
