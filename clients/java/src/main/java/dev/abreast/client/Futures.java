package dev.abreast.client;

import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Listens to futures whose outcome nothing else waits for. */
final class Futures {
  private Futures() {}

  /** Gives {@code listener} the value or the error, and null for the other. */
  static <T> void whenDone(
      CompletionStage<T> future, BiConsumer<@Nullable T, @Nullable Throwable> listener) {
    future.whenComplete(listener);
  }
}
