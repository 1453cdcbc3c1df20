/**
 * The load generator. One coordinator sends the commits and keeps the score; console hosts, on this
 * machine or others, hold the consoles and tell it what arrived when.
 *
 * <pre>
 * coordinator:  commits.jsonl -> Pacer -> Writers -> cluster -> answers -> Ledger (revision, due time)
 *                                                       |                     |
 * console host: Socket (stamps) -> ConsoleThread (parses, checks) -> samples ->     Scorer -> Report
 * </pre>
 */
@NullMarked
package dev.abreast.bench;

import org.jspecify.annotations.NullMarked;
