/**
 * The folder in which {@code abreast archive} keeps a cluster's past.
 *
 * <pre>
 * archive            the version of the format, and the cluster's id
 * REVISION.abreast   a backup
 * REVISION.blocks    the blocks after that backup, up to the next one
 * REVISION-*.spool   the blocks after a backup that is still arriving
 * </pre>
 *
 * <p>A backup with its blocks is a <b>span</b>. Where one span ends before the next begins, there
 * is a <b>gap</b>. Nothing else records that, so a lost file shows as a gap too. The blocks are
 * those that replicas apply, and so a replay checks the cluster's own digest after each.
 */
@NullMarked
package dev.abreast.replication.archive;

import org.jspecify.annotations.NullMarked;
