package dev.abreast.live.console;

import dev.abreast.model.Member;
import dev.abreast.view.ViewKey;

/** A member with its name, and the view that serves it. */
public record Panel(String name, Member member, ViewKey key) {}
