package dev.abreast.transfer;

import dev.abreast.model.JobStep;
import java.io.IOException;
import java.util.List;

/**
 * A cluster's HTTP interface, for what its client can't send. A refusal is thrown as an {@link
 * dev.abreast.model.AbreastException}.
 */
public interface Http {

  byte[] get(String path) throws IOException, InterruptedException;

  /** The body may be sent to several nodes, and applies at most once. */
  byte[] post(String path, byte[] body) throws IOException, InterruptedException;

  /** The same for a commit, with steps that take no room in its body. */
  byte[] post(String path, byte[] body, List<JobStep> steps)
      throws IOException, InterruptedException;
}
