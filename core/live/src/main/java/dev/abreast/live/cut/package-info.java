/** What the coordinator hands to lanes: cuts, their versions, and the way that they take. */
@NullMarked
package dev.abreast.live.cut;

import org.jspecify.annotations.NullMarked;
