/**
 * The {@code abreast} command: one class for each subcommand.
 *
 * <p>Results go to standard output, as tables or, with {@code --json}, as JSON. Progress and errors
 * go to standard error. A command reports an expected failure by throwing, and {@link
 * dev.abreast.cli.Exit} turns that into one line and an exit code.
 */
@NullMarked
package dev.abreast.cli;

import org.jspecify.annotations.NullMarked;
