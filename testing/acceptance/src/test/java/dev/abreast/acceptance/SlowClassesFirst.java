package dev.abreast.acceptance;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/** Starts the classes that take minutes first, so that none of them runs on alone at the end. */
final class SlowClassesFirst implements ClassOrderer {
  private static final List<Class<?>> SLOWEST_LAST =
      List.of(
          CrowdTest.class,
          GrowTest.class,
          ReleasedClusterTest.class,
          BookingsTest.class,
          NodePageTest.class,
          SecurityTest.class,
          InstalledTest.class,
          FollowTest.class,
          FollowLargeTest.class,
          FollowDoubtsTest.class,
          FollowLinkTest.class,
          TenantsTest.class,
          FollowEdgesTest.class,
          ReleasedDataTest.class,
          FollowPartitionsTest.class,
          FollowLocksTest.class,
          DataTest.class,
          CommandsTest.class,
          FollowSchemaTest.class,
          ImportRerunTest.class);

  @Override
  public void orderClasses(ClassOrdererContext context) {
    context
        .getClassDescriptors()
        .sort(Comparator.comparingInt(c -> -SLOWEST_LAST.indexOf(c.getTestClass())));
  }
}
