/**
 * A node's files, for voters and replicas alike.
 *
 * <pre>
 * lock                       held while a process uses the folder
 * identity                   the folder's format version and cluster id
 * epoch                      how often the cluster has gone between one voter and several
 * checkpoints/N.checkpoint   the whole graph at one revision, or what changed since file N - 1
 * raft/                      a voter's log, term and vote
 * blocks/                    the blocks that a replica has applied since its checkpoint
 * restoring                  there while a backup is being restored
 * vouched                    there once several voters are known to hold a replica's history
 * set-aside-N/               a history that turned out not to be the cluster's
 * before-*-N/                a history that the node has given up for another reason
 * </pre>
 *
 * <p>Every file carries a version and checksums. Bytes that fail their checksum are never handed
 * on: the reader gets a {@link dev.abreast.replication.storage.DamagedFileException}, and decides
 * whether peers can make up for the loss. A file of an unknown version is an ordinary {@code
 * IOException}, since replacing it could destroy good data.
 */
@NullMarked
package dev.abreast.replication.storage;

import org.jspecify.annotations.NullMarked;
