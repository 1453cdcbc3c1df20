package dev.abreast.live;

import dev.abreast.model.Member;
import dev.abreast.view.ViewKey;

/** A member with its name, that name as JSON, and the view that serves it. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Panel(String name, byte[] nameJson, Member member, ViewKey key) {}
