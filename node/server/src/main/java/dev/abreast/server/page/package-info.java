/**
 * The page that a node serves to people who develop and operate, and what only that page and the
 * commands ask for: the graph's names, and notices of names that a query has got wrong.
 *
 * <p>The page's files are the same for everyone, and need no token. All that it shows comes through
 * the routes and the client that any program uses, with the visitor's token.
 */
@NullMarked
package dev.abreast.server.page;

import org.jspecify.annotations.NullMarked;
