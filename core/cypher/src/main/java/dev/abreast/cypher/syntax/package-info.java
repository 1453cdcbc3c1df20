/**
 * From text to a parse tree, in time linear in the text, or to an error with its line and column.
 */
@NullMarked
package dev.abreast.cypher.syntax;

import org.jspecify.annotations.NullMarked;
