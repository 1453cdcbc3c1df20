/** What the engine is given and what it reports. It depends on no other package of the engine. */
@NullMarked
package dev.abreast.live.terms;

import org.jspecify.annotations.NullMarked;
