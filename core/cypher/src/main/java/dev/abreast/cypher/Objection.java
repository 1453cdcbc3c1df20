package dev.abreast.cypher;

/**
 * Why a query is not fit for consoles.
 *
 * @param message says what would serve, too
 */
public record Objection(String message) {}
