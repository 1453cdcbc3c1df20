/*
 * Which changes of the voters are safe, when a minority may come back behind a partition with old
 * disks and old lists. Such voters know only the membership of their time, and lead as soon as
 * every voter of that time has answered with a log that shows nothing later.
 *
 * The voters change any number of times, one at a time, and a plain commit is a change that alters
 * nothing. One moment of that history, chosen freely, is the one that old disks are from. Terms and
 * elections are left out, since restart.pml covers each change by itself.
 *
 * A standby replaces a voter in one change. No person has stopped that voter, so it counts as no
 * fault if it returns with its old list, until the operator has removed it too. A disk that had gone
 * back before still counts. It may also return on an empty folder, which counts only if the cluster
 * had grown between the chosen moment and the replacement.
 *
 * A node is a set of flags, and sorting the nodes merges the states that differ only in their names.
 */

#define NODES VOTERS

#define VOTES    1  /* by the newest entry */
#define VOTED    2  /* before the entry that is under way */
#define HOLDS    4  /* its log has the newest entry */
#define OLD      8  /* it voted at the chosen moment */
#define MOVED_ON 16 /* it did, and its log has an entry from after that moment */
#define DAMAGED  32 /* its disk went back, and it has not caught up since */
#define REPLACED 64 /* a standby has taken its place, and the operator has not removed it */

#define BEFORE    0
#define CHOSEN    1
#define LOGGED    2 /* an entry has been logged since */
#define COMMITTED 3 /* and committed */

byte node[NODES];
byte moment;
byte most;     /* how far the cluster may grow */
byte sizeThen; /* at the chosen moment */
bit hadGrown;  /* since then, when a standby took a place */
bit underWay;
bit hadSeveral;
hidden byte a, b, n, spare, size, faults;

#define MIN(x, y)      ((x) < (y) -> (x) : (y))
#define MAX(x, y)      ((x) > (y) -> (x) : (y))
#define MINORITY(of)   MAX(1, ((of) - 1) / 2)
#define IS(i, flags)   ((node[i] & (flags)) == (flags))
#define AT(i, flags)   (i < NODES && IS(i % NODES, flags))
#define COUNT(flags) \
  (AT(0, flags) + AT(1, flags) + AT(2, flags) + AT(3, flags) + \
   AT(4, flags) + AT(5, flags) + AT(6, flags) + AT(7, flags))
#define MOST_HOLD(who) (2 * COUNT(who | HOLDS) > COUNT(who))

/* ---- The rule ---- */

#ifdef GROWS_FROM_ONE
#define IS_NOT_ALONE true
#else
#define IS_NOT_ALONE (COUNT(VOTES) > 1)
#endif

#ifdef SHRINKS_TO_ONE
#define MAY_REMOVE (COUNT(VOTES) > 1)
#else
#define MAY_REMOVE (COUNT(VOTES) > 2)
#endif

#ifdef ANY_SIZE
#define HAS_ROOM true
#else
#define HAS_ROOM (COUNT(VOTES) < most)
#endif

/* A minority gains a voter whenever an even number of them does. Of two, the change needs both. */
#ifdef SOME_CAUGHT_UP
#define ARE_CAUGHT_UP true
#else
#define ARE_CAUGHT_UP (COUNT(VOTES) % 2 == 1 || COUNT(VOTES) == 2 || COUNT(VOTES | HOLDS) == COUNT(VOTES))
#endif

#ifdef GROWS_BESIDE_REPLACED
#define NONE_MAY_RETURN true
#else
#define NONE_MAY_RETURN (COUNT(VOTES) % 2 == 1 || COUNT(VOTES) == 2 || COUNT(REPLACED) == 0)
#endif

#define MAY_ADD (IS_NOT_ALONE && HAS_ROOM && ARE_CAUGHT_UP && NONE_MAY_RETURN)

#ifdef REPLACES_AGAIN
#define FEW_MAY_RETURN true
#else
#define FEW_MAY_RETURN (COUNT(REPLACED) < (COUNT(VOTES) - 1) / 2)
#endif

#ifdef REPLACES_BESIDE_LAGGARD
#define REST_CAUGHT_UP(i) true
#else
#define REST_CAUGHT_UP(i) (COUNT(REPLACED) == 0 || COUNT(VOTES | HOLDS) - IS(i, HOLDS) == COUNT(VOTES) - 1)
#endif

#define MAY_REPLACE(i) (COUNT(VOTES) > 1 && COUNT(VOTES) % 2 == 1 && FEW_MAY_RETURN && REST_CAUGHT_UP(i))

inline noteSize() {
  size = COUNT(VOTES);
#ifdef FORGETS_SHRINKING
  most = (most -> most : 2 * size);
#else
  most = (most -> MIN(most, 2 * size) : 2 * size);
#endif
  hadSeveral = hadSeveral || size > 1
}

/* ---- Steps ---- */

inline logEntry() {
  for (a : 0 .. NODES - 1) { node[a] = node[a] & ~HOLDS | IS(a, VOTES) * VOTED };
  underWay = 1;
  moment = (moment == CHOSEN -> LOGGED : moment)
}

inline catchUp(i) {
  node[i] = node[i] & ~DAMAGED | HOLDS | (IS(i, OLD) && moment >= LOGGED) * MOVED_ON
}

inline join(i) {
  node[i] = node[i] & ~REPLACED | VOTES;
  catchUp(i)
}

inline add(i) {
  d_step { !underWay && !IS(i, VOTES) && MAY_ADD -> logEntry(); join(i) }
}

inline replace(i, j) {
  d_step {
    !underWay && IS(i, VOTES) && j < NODES && !(node[j % NODES] & (VOTES | REPLACED)) && MAY_REPLACE(i) ->
    hadGrown = hadGrown || moment != BEFORE && sizeThen < COUNT(VOTES);
    logEntry(); node[i] = node[i] & ~VOTES | REPLACED; join(j)
  }
}

inline removeReplaced(i) {
  d_step { !underWay && IS(i, REPLACED) -> node[i] = node[i] & OLD }
}

inline remove(i) {
  d_step { !underWay && IS(i, VOTES) && MAY_REMOVE -> logEntry(); node[i] = node[i] & ~VOTES }
}

inline store(i) {
  d_step { node[i] & (VOTES | VOTED) && !IS(i, HOLDS) -> catchUp(i) }
}

inline lose(i) {
  d_step {
    IS(i, VOTES) && !IS(i, DAMAGED) && COUNT(DAMAGED) < MINORITY(COUNT(VOTES)) ->
    node[i] = node[i] & ~(HOLDS | MOVED_ON) | DAMAGED
  }
}

/* A voter that is being replaced gets an entry only after a majority of those that stay. */
#define MOST_WHO_STAY_HOLD (COUNT(REPLACED | VOTED) == 0 || MOST_HOLD(VOTES | VOTED))

inline commit() {
  d_step {
    underWay && MOST_HOLD(VOTES) && MOST_HOLD(VOTED) && MOST_WHO_STAY_HOLD ->
    for (a : 0 .. NODES - 1) {
      node[a] = node[a] & (IS(a, VOTES) -> ~VOTED : (IS(a, REPLACED) -> ~(VOTED | HOLDS) : OLD))
    };
    underWay = 0;
    moment = (moment == LOGGED -> COMMITTED : moment);
    noteSize()
  }
}

inline chooseMoment() {
  d_step {
    !underWay && moment == BEFORE ->
    for (a : 0 .. NODES - 1) { node[a] = node[a] | IS(a, VOTES) * OLD };
    sizeThen = COUNT(VOTES);
    moment = CHOSEN
  }
}

/*
 * A removed voter that starts as a voter again counts towards the minority. A cluster that has
 * never had a second voter makes no promise about old disks.
 */
inline checkNoMinorityLeads() {
  faults = COUNT(DAMAGED) + COUNT(OLD) - COUNT(OLD | VOTES) - COUNT(OLD | REPLACED);
#ifndef EMPTIED_AFTER_GROWTH
  faults = faults + hadGrown * COUNT(OLD | MOVED_ON | REPLACED);
#endif
  n = moment == COMMITTED && !underWay && hadSeveral && COUNT(MOVED_ON | VOTES) == 0;
  assert(!n || faults > MINORITY(COUNT(VOTES))) /* no minority leads */
}

inline sortNodes() {
  for (a : 1 .. NODES - 1) {
    b = a;
    do
    :: b > 0 && node[b - 1] < node[b] -> spare = node[b]; node[b] = node[b - 1]; node[b - 1] = spare; b--
    :: else -> break
    od
  };
  skip
}

#define STEPS(i) \
  :: add(i) :: remove(i) :: store(i) :: lose(i) :: removeReplaced(i) \
  :: replace(i, 0) :: replace(i, 1) :: replace(i, 2) :: replace(i, 3) \
  :: replace(i, 4) :: replace(i, 5) :: replace(i, 6) :: replace(i, 7)

active proctype cluster() {
  byte founders;
  atomic {
    select (founders : 1 .. NODES);
    d_step { for (a : 0 .. founders - 1) { node[a] = VOTES | HOLDS }; noteSize(); founders = 0 }
  };
end:
  do
  :: atomic {
       if
       :: d_step { !underWay -> logEntry() }
       :: commit()
       :: chooseMoment()
       STEPS(0) STEPS(1) STEPS(2) STEPS(3) STEPS(4) STEPS(5) STEPS(6)
#if NODES > 7
       STEPS(7)
#endif
       fi;
       d_step { checkNoMinorityLeads(); sortNodes() }
     }
  od
}
