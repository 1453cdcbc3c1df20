package dev.abreast.model;

/**
 * Makes a commit one part of a staged commit. The cluster holds the parts' changes until the last
 * part comes, and then applies them all at one revision.
 *
 * @param name the same for all parts, and used for no other staged commit
 * @param part from 0
 */
public record Stage(String name, int part, boolean isLast) {}
