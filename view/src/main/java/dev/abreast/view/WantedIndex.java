package dev.abreast.view;

/** An index that would spare a view from scanning a label. */
public record WantedIndex(String label, String property) {}
