/** What the engine and its callers both speak of: the name of a view, and its limits. */
@NullMarked
package dev.abreast.view.terms;

import org.jspecify.annotations.NullMarked;
