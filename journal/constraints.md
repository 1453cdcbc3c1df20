# Constraints

## The problem

One console's `tons: "12"` broke another user's totals, and a backend's `put` duplicated a plate. Guards protect only the commits that carry them.
A rule had to hold for every commit, cost nothing when there is none, and cost the peak rate under 10%.

## Where they are checked

| Option | Why not, or why |
| --- | --- |
| [The leader](deciding-on-the-leader.md) decides, so that replay knows no rule | Reasoned, and not built. Every plain commit would need a run on a worker, where a booking took 23 µs against 7 to 8 to apply. A stage of 5,000,000 changes would have to be laid over a snapshot on the heap |
| A query for each rule, run in the log | It makes Cypher's meaning a stored format again |
| Each voter checks the open step, before it keeps it | Chosen. One place sees every kind of commit, and undoing a step was there already |

So level 8 does freeze something into replay: four tests, of presence, type, equality and a count of edges, and the words of their refusals. They are stored as data, with no Cypher, as plain guards are.
A new kind of rule needs a new level. The check reads the step's touches, which the graph logs anyway. With no constraint, a commit and each change pay a few tests for null.

An index moves only when a step is kept. So a key is sought in the index, with each hit read again from the step's data, and the step's own keys are sorted by hash and compared.
Under a second label, the index also files by that label, or a search would pass every vertex that has the value and lacks the label.

A refusal is `bad_value`. A new code would not settle a resent commit in released clients, which would report `unknown_outcome`.

## Adding one while commits go on

Enforcing first and scanning afterwards would refuse commits by a rule that may then fail, and an interruption would leave it half added. So a rule is first on trial.
A commit that breaks it applies, and spoils the trial. The node that took the request scans its own graph, and the log adopts the rule only if the trial began before that scan and is unspoiled.
An element is either untouched since the trial began, and so scanned, or was checked when it was touched. Voters build a unique index beforehand, 8,192 entries for each commit.

## Refusals void plans

The leader assumes that a decided commit applies, and what it planned on a refused one is void. So a stream of bad writes would hold up everybody. `Breaches` has it foresee those refusals,
but only by rules that have refused a commit since the last lull of 10 s, so good commits pay nothing. For 3,000 random commits on 8 vertices, 30 at a time, under each of 12 rules,
that took the void attempts from between 35 and 1,567 to at most 2.

## Measured

The host was overloaded throughout. One thread applied a control room's plain commits to three copies of its graph of 20M edges in turn, for 8 to 9 µs a commit with no rule. These are the increases in CPU time over six rounds of 150,000.
The four rules are a unique plate, which no commit writes, a typed weight, a required status and one truck for a load. The twelve concern nearly every commit. The peak rate of real nodes was not timed.

| Version | 4 rules | 12 rules |
| --- | ---: | ---: |
| each test reads the snapshot | 0 to 7% | 6 to 13% |
| it remembers that the vertex exists, and skips a key that has the id | 2 to 6% | 8 to 16% |
| it also copies the vertex once for all rules | 1 to 4% | 1 to 10% |

On an idle node, `abreast commit` took 2.0 s to require a property of 7.6M vertices, and 8.5 s to make one of 2.3M unique. Beside 30,000 commits a second and 10,000 consoles on six cores,
four rules took 4 to 9.5 s each, one after the other. The p99 from commit to console was 61 ms meanwhile, against 14 and 53 in two runs without them.

## What the tests found

`RandomConstraintsTest` sends each commit to a graph without constraints too, where queries say which it breaks, and to a voter that keeps restarting. It caught a copy of a vertex that outlived its step.
A one-off `SHOW CONSTRAINTS` first gave no rows, since a read without names skips the definitions. Only the watched form had a test.

## The exact rules in 0.11.0

Constraints that are still being added give way first to a limit, the oldest first, and get `overloaded`. So does a `CREATE CONSTRAINT` with no `follows` if its connection commits meanwhile.
A unique key that includes `id` needs no index. A first label may count towards the limits on indexes and pairs for as long as any vertex has it first.
