/**
 * Checks a parse tree and reduces it to {@link dev.abreast.cypher.ast}, in one pass.
 *
 * <p>Each class handles one part of the grammar, and they reach each other through the {@link
 * dev.abreast.cypher.check.Checker}, which numbers variables and stages. A static type is the set
 * of kinds that a value may have, and a query is refused only where none of them would do.
 */
@NullMarked
package dev.abreast.cypher.check;

import org.jspecify.annotations.NullMarked;
