/**
 * What tests check the engine against: a store and an evaluator that are plainly right and make no
 * attempt to be fast, and seeded generators of commits and queries to feed both sides.
 *
 * <pre>{@code
 * NaiveStore store = new NaiveStore();
 * RandomCommits commits = new RandomCommits(seed);
 * Member member = new RandomQueries(seed).next();
 * store.apply(time, commits.population(time));
 * store.apply(time + 100, commits.next(store.newest()));
 * MemberResult expected = NaiveEvaluator.evaluate(member, store.newest());
 * }</pre>
 *
 * <p>The evaluator shares the parser and the scalar functions with the engine, and no operator. The
 * openCypher TCK checks what they share.
 */
@NullMarked
package dev.abreast.oracle;

import org.jspecify.annotations.NullMarked;
