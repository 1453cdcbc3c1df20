/** The one writer: it checks a commit, applies it and remembers its outcome. */
@NullMarked
package dev.abreast.graph.apply;

import org.jspecify.annotations.NullMarked;
