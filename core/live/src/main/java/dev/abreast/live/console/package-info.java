/** A group as its console sees it, from the subscription to each push. */
@NullMarked
package dev.abreast.live.console;

import org.jspecify.annotations.NullMarked;
