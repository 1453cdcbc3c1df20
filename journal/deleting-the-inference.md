# Deleting the inference of permissions

## The problem

With no policy, the checker guessed which conditions of a query were its permission. It gave those other errors, an order and fewer indexes.
Each wrong guess was a bug. A filter that passed for a permission dropped its row in silence, and a permission that passed for a filter told hidden values.
Four scripts showed wrong answers, one a false refusal and six leaks. One bug's file [proves](bugs/filter-in-exists-fails-in-silence.md#what-was-left) that two texts of the same form need opposite treatment.
The manual took over 2,000 words, most of them exceptions.

## Options

| Option | Outcome |
| --- | --- |
| Recognise more forms | The proof above rules out an end to that |
| Turn every error into null | It makes the silent failure the rule |
| Derive policies from the queries | Two queries may confine one label differently |
| Delete the inference, and hide rows only by policies | Chosen. It needs default-deny, or a query with no policy would leak more than before |

## What went, and what stayed

Fourteen classes of the checker went, with the guards' strict form, the views' fallback from a permission to an index, the random slack of a commit's limit, and the search that confined a negative cost to a path's ends.
A barrier now has two ranks. `Permission`, `Lookahead`, `Ties` and `Trust` stay, because logs of levels 3 to 6 replay with them. Later logs hold effects.

| Question | Choice |
| --- | --- |
| May a definition's `l.owner = $auth.sub` go before a policy? | Yes, as before, so that it keeps its index. The caller can vary neither side, and an error counts only for a row that the policy accepts. In a console's own text it waits, since the caller picks the property |
| Do long guards still start one after another? | Yes. The cost of a marked guard must not show before the earlier guards hold |
| Does a commit's limit keep its slack under policies? | No. It hid which rows a filter's index had found, and under a policy such an index finds no hidden row. Views keep their varying limits under policies |

## A wrong guess: that plain claims could only be cheaper

Three of the 14 cases of `TenantJoinsTest` then passed 16 million steps. They join 5,000 trucks with a tenant's 10,000 loads by a range, or 1,000 with 1,000 where the range is the worse start.
The planner had always chosen badly there, since samples cap one value's share. Only queries with claims had had a way out: the fallback from a permission's rows to an index.
A view could already take another plan after a surprise, but only one that needed no other index. Now an advance that has taken 4 million steps may do so once with any indexes.
That serves all 14 cases, and doesn't ask whether the tenant is a claim.

## The clock in a policy

A view sets an alarm for each time that it compares with the clock, and a quiet cluster then takes a revision. So `owned AND this.until > timestamp()` told when another tenant's load expired.

| Option | Outcome |
| --- | --- |
| Take revisions at a fixed rate while such a view runs | It is sound, but such a cluster is never quiet |
| Advance the view first, and take a revision only if its rows change | A view would run ahead of its revision's time. Not tried |
| A rank between a barrier's two | It doesn't reach into an `OR` or a subquery, and each rule for indexes would have to know it |
| Put the test behind the others, in a `CASE` | Chosen, as `ClockTests`. No planner has to know, and it also works in an `OR` and in `EXISTS` |

The other conditions run twice, and no index answers the time unless it is the whole policy. We have not measured that cost.
No option hides the time from a console while its owner watches it, because revisions belong to the whole cluster. The manual counts that as timing.
A test of the clock under `NOT`, in a `CASE`, in a loop or on a chain's steps is not put behind its neighbours there. Nor does an edge's policy wait for those of its ends.

## Tests

`ClaimErrorsTest` has the texts of the old tests of failing permissions. Each must give what a plain parameter gives, and under a policy what a graph without the row gives.
`TenantsTest` runs all its written forms twice: against the oracle with no policy, and under a policy on two graphs whose work must be equal to the step.
