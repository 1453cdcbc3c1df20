/**
 * WebSocket connections that note when each message was read, and move to another node when theirs
 * fails. They do far less than the client library, so that tens of thousands cost little.
 */
@NullMarked
package dev.abreast.bench.net;

import org.jspecify.annotations.NullMarked;
