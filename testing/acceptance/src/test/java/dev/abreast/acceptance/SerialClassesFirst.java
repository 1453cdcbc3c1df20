package dev.abreast.acceptance;

import java.util.Comparator;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/** Starts the classes whose tests take turns first, so that none runs on alone at the end. */
final class SerialClassesFirst implements ClassOrderer {
  @Override
  public void orderClasses(ClassOrdererContext context) {
    context.getClassDescriptors().sort(Comparator.comparing(c -> !c.isAnnotated(Serial.class)));
  }
}
