/** Cells that can be read as of any revision in history, and what each revision touched. */
@NullMarked
package dev.abreast.graph.version;

import org.jspecify.annotations.NullMarked;
