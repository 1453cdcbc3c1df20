package dev.abreast.transfer;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** One file of an import. */
interface Source {
  /** Reads the whole file, throws at its first fault, and returns how many changes it holds. */
  long check() throws IOException;

  /** After {@link #check}: what the file was taken to hold, in lines for the user. */
  List<String> describe();

  /** After {@link #check}: reads the file again, and gives its batches in order. */
  void read(Consumer<Batch> out) throws IOException;
}
