package dev.abreast.cli;

import picocli.CommandLine.TypeConversionException;

/** An option's {@code NAME=VALUE}. As an entry of a map, picocli would move the value's quotes. */
record Assignment(String name, String text) {
  static Assignment parse(String argument) {
    int at = argument.indexOf('=');
    if (at < 1) {
      throw new TypeConversionException("write it as NAME=VALUE");
    }
    return new Assignment(argument.substring(0, at), argument.substring(at + 1));
  }
}
