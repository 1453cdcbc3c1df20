/** Tests rows, adds values to them and unwinds lists. */
@NullMarked
package dev.abreast.view.operator.calculate;

import org.jspecify.annotations.NullMarked;
