package dev.abreast.model;

/** What a member holds at one revision: its rows, or why it has none. */
public sealed interface MemberResult permits Rows, Failure {}
