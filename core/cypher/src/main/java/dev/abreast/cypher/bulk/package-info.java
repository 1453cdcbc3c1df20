/**
 * Turns a statement into one that runs for a few vertices at a time, and refuses it unless the two
 * are sure to give the same graph. It starts at {@link dev.abreast.cypher.bulk.BulkStatement}.
 */
@NullMarked
package dev.abreast.cypher.bulk;

import org.jspecify.annotations.NullMarked;
