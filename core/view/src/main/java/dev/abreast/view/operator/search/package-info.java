/** Finds the best paths between vertices, and keeps enough to tell which changes can alter them. */
@NullMarked
package dev.abreast.view.operator.search;

import org.jspecify.annotations.NullMarked;
