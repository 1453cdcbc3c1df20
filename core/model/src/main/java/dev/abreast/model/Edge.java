package dev.abreast.model;

import java.util.Map;

/** An edge as a query returns it. */
public record Edge(EdgeId id, Map<String, Object> properties) {}
