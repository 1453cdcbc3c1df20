package dev.abreast.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.pattern.CompositeConverter;

/** The {@code %plain} of logback.xml. A message or an exception may quote what a client sent. */
public final class PlainLogText extends CompositeConverter<ILoggingEvent> {
  @Override
  protected String transform(ILoggingEvent event, String text) {
    return Table.plainLines(text);
  }
}
