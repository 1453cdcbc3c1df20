package dev.abreast.transfer;

import java.io.IOException;

/**
 * A cluster's HTTP interface, for what its client can't send. A refusal is thrown as an {@link
 * dev.abreast.model.AbreastException}.
 */
public interface Http {

  byte[] get(String path) throws IOException, InterruptedException;

  /** The body may be sent to several nodes, and applies at most once. */
  byte[] post(String path, byte[] body) throws IOException, InterruptedException;
}
