/*
 * Raft with the restart rules, where any voter may restart at any time, and a minority may come
 * back with an old or empty disk. README.md has the bounds and what is left out.
 *
 * A log is a set of entries, as bits: term T owns bits (T-1)*PER_TERM and up. Logs that share an
 * entry agree before it, so a subset is a prefix, and comparing two logs as numbers compares their
 * last (term, index).
 *
 * There are no channels. Whatever a leader has ever logged may arrive anywhere at any later time.
 * Votes and acknowledgements stay counted after the voter has forgotten them, which is the worst
 * that a slow answer can do.
 *
 * All that concerns a voter is in its own record, so sorting the records after each step merges
 * the states that differ only in the voters' names.
 */

#define MAJORITY      (VOTERS / 2 + 1)
#define ENTRIES       (TERMS * PER_TERM)
#define BIT(n)        (1 << (n))
#define TERM_OF(e)    ((e) / PER_TERM + 1)
#define OWNED_BY(T)   ((BIT(PER_TERM) - 1) << ((T) - 1) * PER_TERM)
#define UP_TO(e)      (BIT((e) + 1) - 1)
#define PREFIX(e)     (written[TERM_OF(e)] & UP_TO(e))
#define MAX(a, b)     ((a) > (b) -> (a) : (b))

typedef Voter {
  unsigned log : 6;      /* on disk */
  unsigned term : 2;     /* on disk */
  unsigned voted : 1;    /* on disk: it has voted in this term */
  unsigned leads : 1;
  unsigned campaign : 2; /* the number of the campaign that it runs, or 0 */
  unsigned start : 3;    /* the number of its Start, until its log reaches the floor, or 0 */
  unsigned silent : 1;   /* restarted, and not yet admitted */
  unsigned damaged : 1;  /* its disk went back, and its log has not reached the floor since */
  unsigned votes : 3;    /* the campaigns that count its vote */
  unsigned acks : 6;     /* the entries for which their leader counts it */
  unsigned heard : 5     /* the starts whose present round it has answered */
};

typedef Start {
  unsigned older : 6;    /* the entries that existed before it */
  unsigned floor : 6;
  unsigned term : 2;     /* the highest heard in this round */
  unsigned log : 6       /* the highest heard in this round */
};

Voter v[VOTERS];
Start start[VOTERS + 1];
byte written[TERMS + 1]; /* the log of each term's leader, flushed or not */
byte committed;
byte restarts;

hidden Voter spare;
hidden byte a, b, n, best, used;

#define HAS(set, number)  ((set) & BIT((number) - 1))
#define FLOOR(i)          start[v[i].start].floor
#ifdef NO_FLOOR
#define BACKS(i, j)       true
#else
#define BACKS(i, j)       (v[j].log >= FLOOR(i))
#endif
#define KEY(i) \
  (v[i].log | v[i].term << 6 | v[i].voted << 8 | v[i].leads << 9 | v[i].campaign << 10 | \
   v[i].start << 12 | v[i].silent << 15 | v[i].damaged << 16 | v[i].votes << 17 | \
   v[i].acks << 20 | v[i].heard << 26)
#if VOTERS == 5
#define SUM(field)        ((v[0].field) + (v[1].field) + (v[2].field) + (v[3].field) + (v[4].field))
#else
#define SUM(field)        ((v[0].field) + (v[1].field) + (v[2].field))
#endif
#define COUNT(condition)  n = 0; for (a : 0 .. VOTERS - 1) { n = n + ((condition) != 0) }
#define FIRST_FREE(field) \
  used = 0; for (a : 0 .. VOTERS - 1) { used = used | BIT(v[a].field) }; \
  n = 1; do :: used & BIT(n) -> n++ :: else -> break od

/* ---- Raft ---- */

inline stepDown(i) {
  for (a : 0 .. VOTERS - 1) {
    if :: v[i].campaign -> v[a].votes = v[a].votes & ~BIT(v[i].campaign - 1) :: else fi;
    if :: v[i].leads -> v[a].acks = v[a].acks & ~OWNED_BY(v[i].term) :: else fi
  };
  v[i].campaign = 0;
  v[i].leads = 0
}

/* A deposed leader still has its whole log, and flushes it before it votes, stands or answers. */
inline enter(i, T) {
  if :: T > v[i].term && v[i].leads -> v[i].log = written[v[i].term] :: else fi;
  if :: T > v[i].term -> stepDown(i); v[i].term = T; v[i].voted = 0 :: else fi
}

inline stand(i, T) {
  d_step {
    !v[i].silent && BACKS(i, i) && v[i].term < T && T <= TERMS &&
    SUM(campaign != 0) - (v[i].campaign != 0) < CAMPAIGNS ->
    printf("%d stands in term %d\n", i, T);
    enter(i, T);
    FIRST_FREE(campaign);
    v[i].campaign = n;
    v[i].voted = 1;
    v[i].votes = v[i].votes | BIT(n - 1)
  }
}

inline vote(i, j) {
  d_step {
    j < VOTERS && v[j].campaign && !v[i].silent && v[j].log >= v[i].log && BACKS(i, j) &&
    (v[j].term > v[i].term || v[j].term == v[i].term && !v[i].voted) ->
    printf("%d votes for %d\n", i, j);
    enter(i, v[j].term);
    v[i].voted = 1;
    v[i].votes = v[i].votes | BIT(v[j].campaign - 1);
    COUNT(HAS(v[a].votes, v[j].campaign));
    if
    :: n >= MAJORITY ->
       assert(written[v[j].term] == 0); /* one leader a term */
       stepDown(j);
       v[j].leads = 1;
       written[v[j].term] = v[j].log | BIT((v[j].term - 1) * PER_TERM)
    :: else
    fi
  }
}

inline propose(i, e) {
  d_step {
    v[i].leads && TERM_OF(e) == v[i].term && written[v[i].term] >> (e - 1) == 1 ->
    printf("%d logs entry %d\n", i, e);
    written[v[i].term] = written[v[i].term] | BIT(e)
  }
}

/* Voter i flushes the log of term T's leader, up to entry e. The leader does so as any other. */
inline store(i, T, e) {
  printf("%d stores the log of term %d up to entry %d\n", i, T, e);
  enter(i, T);
  if :: v[i].campaign -> stepDown(i) :: else fi;
  best = written[T] & UP_TO(e);
  if :: (v[i].log & best) != best -> v[i].log = best :: else fi;
  COUNT(v[a].leads && v[a].term == T);
  if :: n -> v[i].acks = v[i].acks | best & OWNED_BY(T) :: else fi
}

inline append(i, T, e) {
  d_step { T <= TERMS && written[T] & BIT(e) && !v[i].silent && T >= v[i].term -> store(i, T, e) }
}

/* ---- Restarts ---- */

inline newRound(number) {
  for (a : 0 .. VOTERS - 1) { v[a].heard = v[a].heard & ~BIT(number - 1) };
  start[number].term = 0;
  start[number].log = 0
}

inline endStart(i) {
  newRound(v[i].start);
  start[v[i].start].older = 0;
  start[v[i].start].floor = 0;
  v[i].start = 0
}

inline reboot(i) {
  printf("%d restarts\n", i);
#ifdef RESTARTS
  restarts++;
#endif
  stepDown(i);
  if :: v[i].start -> endStart(i) :: else fi;
#ifndef ONE_ROUND
  /*
   * The model's round is the second. The first only learns the nonces, and here takes no time. So a
   * voter that restarts before it answers spoils the round, and one that has answered does not.
   */
  for (b : 1 .. VOTERS) { if :: !HAS(v[i].heard, b) -> newRound(b) :: else fi };
#endif
  FIRST_FREE(start);
  v[i].start = n;
  v[i].silent = 1;
#ifndef VOTES_AGAIN
  v[i].voted = 1; /* in whatever term it is admitted */
#endif
  for (a : 1 .. TERMS) { start[n].older = start[n].older | written[a] }
}

#ifdef RESTARTS
#define MAY_RESTART(i) (restarts < RESTARTS && SUM(start != 0) - (v[i].start != 0) < STARTING)
#else
#define MAY_RESTART(i) (SUM(start != 0) - (v[i].start != 0) < STARTING)
#endif
#define MAY_LOSE(i)    (MAY_RESTART(i) && (v[i].damaged || SUM(damaged) < VOTERS - MAJORITY))

inline restart(i) {
  d_step { MAY_RESTART(i) -> reboot(i); skip }
}

inline lose(i, oldLog, oldTerm) {
  v[i].voted = 0;
  reboot(i);
  printf("  with log %d and term %d\n", oldLog, oldTerm);
  v[i].log = oldLog;
  v[i].term = oldTerm;
  v[i].damaged = 1
}

inline emptyDisk(i) {
  d_step { MAY_LOSE(i) -> lose(i, 0, 0) }
}

/* Any log that some leader had, up to the voter's term, whether or not this voter ever held it. */
inline oldDisk(i, e) {
  d_step {
    TERM_OF(e) <= v[i].term && PREFIX(e) & BIT(e) && MAY_LOSE(i) -> lose(i, PREFIX(e), TERM_OF(e))
  }
}

/* ---- The restart rules ---- */

inline admit(i, T, position) {
  printf("%d is admitted with term %d and floor %d\n", i, T, position);
  FLOOR(i) = position;
  v[i].term = MAX(v[i].term, T);
v[i].silent = 0;
  start[v[i].start].older = 0
}

/* A leader has committed entry e, which it logged after voter i restarted. */
inline barrier(i, e) {
  d_step {
    v[i].silent && committed & ~start[v[i].start].older & BIT(e) ->
    admit(i, TERM_OF(e), PREFIX(e));
    newRound(v[i].start)
  }
}

#ifdef FIXED_FLOOR
#define ASKS(i) (v[i].silent)
#else
#define ASKS(i) (v[i].start)
#endif

#ifdef SOME_ANSWERS
#define ANSWERS MAJORITY
#else
#define ANSWERS (VOTERS - 1)
#endif

/* Voter j tells voter i its term and position. */
inline answer(i, j) {
  d_step {
    j < VOTERS && i != j && ASKS(i) && !HAS(v[j].heard, v[i].start) &&
    (v[i].silent || v[j].log < FLOOR(i)) /* or else the round would change nothing */ ->
#ifndef NO_FLUSH
    if :: v[j].leads -> store(j, v[j].term, ENTRIES - 1) :: else fi;
#endif
    b = v[i].start;
    printf("%d answers %d\n", j, i);
    v[j].heard = v[j].heard | BIT(b - 1);
    /* Only what can change the verdict is kept. */
    if :: v[i].silent && v[j].term > MAX(start[b].term, v[i].term) -> start[b].term = v[j].term :: else fi;
    if :: v[j].log > MAX(start[b].log, v[i].silent * v[i].log) -> start[b].log = v[j].log :: else fi
  }
}

/* The answers may be weighed long after they were given. */
inline judge(i) {
  d_step {
    v[i].start && SUM(heard >> (v[i].start - 1) & 1) >= ANSWERS ->
    b = v[i].start;
    if
    :: v[i].silent -> admit(i, start[b].term, start[b].log)
    :: !v[i].silent && start[b].log < FLOOR(i) -> FLOOR(i) = start[b].log
    :: else
    fi;
    newRound(b)
  }
}

/* ---- After every step ---- */

inline commit() {
  for (b : 0 .. ENTRIES - 1) {
    if :: SUM(acks >> b & 1) >= MAJORITY -> committed = committed | BIT(b) :: else fi
  };
  for (b : 0 .. VOTERS - 1) { v[b].acks = v[b].acks & ~committed }
}

inline noteCaughtUp() {
  for (b : 0 .. VOTERS - 1) {
    if
    :: v[b].start && !v[b].silent && v[b].log >= FLOOR(b) -> endStart(b); v[b].damaged = 0
    :: else
    fi
  }
}

/*
 * A reduction for wide bounds: an answer that raises neither the term nor the floor is taken at
 * once. Taken later it could only raise them, and a voter with lower ones can do all that a voter
 * with higher ones can. So no lost commit is missed, though a deadlock could be.
 */
inline takeHarmlessAnswers() {
  for (b : 0 .. VOTERS - 1) {
    n = v[b].start;
    for (a : 0 .. VOTERS - 1) {
      if
      :: n && a != b && !v[a].leads && v[a].log <= MAX(start[n].log, v[b].silent * v[b].log) &&
         (!v[b].silent || v[a].term <= MAX(start[n].term, v[b].term)) ->
         v[a].heard = v[a].heard | BIT(n - 1)
      :: else
      fi
    }
  }
}

inline checkNothingIsLost() {
  for (b : 1 .. TERMS) {
    best = committed & (BIT((b - 1) * PER_TERM) - 1);
    assert(written[b] == 0 || (written[b] & best) == best) /* later leaders hold every commit */
  }
}

/* With all voters up, the one with the highest log gets a majority, or somebody is still asking. */
inline checkSomeoneCanLead() {
  best = 0;
  for (b : 0 .. VOTERS - 1) { best = MAX(best, v[b].log) };
  COUNT(ASKS(a) || FLOOR(a) <= best);
  assert(n >= MAJORITY) /* no deadlock */
}

inline copy(into, from) {
  into.log = from.log; into.term = from.term; into.voted = from.voted; into.leads = from.leads;
  into.campaign = from.campaign; into.start = from.start; into.silent = from.silent;
  into.damaged = from.damaged; into.votes = from.votes; into.acks = from.acks; into.heard = from.heard
}

inline sortVoters() {
  for (a : 1 .. VOTERS - 1) {
    b = a;
    do
    :: b > 0 && KEY(b - 1) > KEY(b) ->
       copy(spare, v[b]); copy(v[b], v[b - 1]); copy(v[b - 1], spare); b--
    :: else -> break
    od
  };
  skip
}

#define STEPS(i) \
  :: stand(i, 1) :: stand(i, 2) :: stand(i, 3) \
  :: vote(i, 0) :: vote(i, 1) :: vote(i, 2) :: vote(i, 3) :: vote(i, 4) \
  :: answer(i, 0) :: answer(i, 1) :: answer(i, 2) :: answer(i, 3) :: answer(i, 4) :: judge(i) \
  :: restart(i) :: emptyDisk(i) \
  :: propose(i, 1) :: propose(i, 3) :: propose(i, 5) \
  FOR_ENTRY(i, 0) FOR_ENTRY(i, 1) FOR_ENTRY(i, 2) FOR_ENTRY(i, 3) FOR_ENTRY(i, 4) FOR_ENTRY(i, 5)
#define FOR_ENTRY(i, e) \
  :: append(i, 1, e) :: append(i, 2, e) :: append(i, 3, e) :: oldDisk(i, e) :: barrier(i, e)

active proctype cluster() {
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2)
#if VOTERS == 5
       STEPS(3) STEPS(4)
#endif
       fi;
       d_step {
         commit();
         noteCaughtUp();
#ifdef EAGER
         takeHarmlessAnswers();
#endif
         checkNothingIsLost();
         checkSomeoneCanLead();
#ifndef KEEP_NAMES /* for a trail that is easier to read */
         sortVoters()
#endif
       }
     }
  od
}
