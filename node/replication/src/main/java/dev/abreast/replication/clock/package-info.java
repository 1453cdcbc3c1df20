/** The time of day that a node stamps on revisions, where that is not the machine's. */
@NullMarked
package dev.abreast.replication.clock;

import org.jspecify.annotations.NullMarked;
