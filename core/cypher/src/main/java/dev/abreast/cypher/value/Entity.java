package dev.abreast.cypher.value;

/** A vertex or an edge. Two handles are {@code equals} exactly when their ids are. */
public sealed interface Entity permits VertexHandle, EdgeHandle {}
