package dev.abreast.model;

/** What a guard asks about: one vertex, or the edges that match a pattern. */
public sealed interface Target permits VertexId, EdgePattern {}
