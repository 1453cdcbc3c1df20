/**
 * Keeps a small view by evaluating parts of it again, where the operators would take rows back.
 *
 * <p>A query that starts from ids is cut into three parts:
 *
 * <ol>
 *   <li>The <b>head</b> runs up to the first hop that fans out. Its rows are the <b>sources</b>,
 *       and the vertices that this hop finds are the <b>drivers</b>.
 *   <li>A <b>unit</b> is all that follows from one driver, up to the first clause that needs the
 *       rows of several.
 *   <li>The <b>tail</b> is the rest. It reads no graph, and runs again for the groups whose rows
 *       have changed.
 * </ol>
 *
 * <p>An evaluation notes each list and vertex that it reads, unless a relay already reports that
 * under the source's own key. A change there has that unit evaluated again, from the new revision
 * alone. A change to what the head read starts the view over. So the state is only some packed
 * rows, and the reads.
 *
 * <p>A view that shows only the first rows by a property of its drivers may be {@linkplain
 * dev.abreast.view.rowview.DriverRanking narrowed} to the best of them, and so start from a hub.
 *
 * <p>All meaning comes from {@link dev.abreast.cypher.value}. Nothing here ever fails a query: an
 * error, a rare value, too much work or state, or too many wakes in vain throw {@link
 * dev.abreast.view.rowview.HandOver}, and the operators then take the view over. So a row view must
 * evaluate all that could fail, and may evaluate more. It keeps to each {@link
 * dev.abreast.cypher.ast.Barrier}, so hidden values don't steer its work.
 */
@NullMarked
package dev.abreast.view.rowview;

import org.jspecify.annotations.NullMarked;
