package dev.abreast.server;

import dev.abreast.replication.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a voter keep comparing the indexes that its commits count on with its data. */
record IndexAudit(Replication replication) implements Runnable {
  /** How often it should run. */
  static final long TIMER_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(IndexAudit.class);

  @Override
  public void run() {
    if (replication.ready()) {
      replication
          .graph()
          .auditIndexes()
          .ifPresent(index ->
              LOG.error(
                  "{} lacked an entry, and will be built again. Please report this bug.", index));
    }
  }
}
