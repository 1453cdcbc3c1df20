/**
 * Carries definitions across the rise to feature level 11, from which a console's definition needs
 * a policy for each label and type, or a mark that earlier releases can't store.
 *
 * <p>A {@link dev.abreast.server.upgrade.Proposal} suggests marks and policies, and an admin
 * reviews them in an {@link dev.abreast.server.upgrade.UpgradeFile}. Each node lays its file over
 * the stored definitions for as long as those {@linkplain
 * dev.abreast.graph.Definitions#awaitUpgrade await an upgrade}. The first change of definitions at
 * level 11, which is normally the file's own commit, ends that on every node at one revision. The
 * graph remembers it, so no file has any effect afterwards.
 */
@NullMarked
package dev.abreast.server.upgrade;

import org.jspecify.annotations.NullMarked;
