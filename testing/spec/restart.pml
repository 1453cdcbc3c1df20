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
 *
 * With OLD or NEW set, the voters change once, by joint consensus, from the first OLD of the records
 * to the first NEW. Entry 0 is the joint entry, so a log that holds it has begun the change, and one
 * that holds any of `finals` has ended it. With SWAP, the last of four records replaces the third.
 *
 * With ANY_EMPTY, any number of disks may be emptied, and none is old. A voter knows that its disk
 * was empty, so the cluster must then wait, and never go on without a commit.
 *
 * With EXCLUSION, the first two voters may exclude the third, and then vouch for each other. The
 * third goes on taking every step that it can, as a voter does that only seems to be absent.
 */

#ifdef SWAP
#define OLD 3
#define NEW 3
#endif
#ifndef OLD
#define OLD VOTERS
#endif
#ifndef NEW
#define NEW VOTERS
#endif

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
  unsigned heard : 5;    /* the starts whose present round it has answered */
#ifdef ANY_EMPTY
  unsigned lost : 5;     /* those of them that it has told that it is damaged */
#endif
#ifdef TOKEN
  unsigned owner : 1;    /* it has left the token */
  unsigned named : 1;    /* it was given the token */
  unsigned holds : 1;    /* in memory: it has not spent the token */
#endif
#ifdef EXCLUSION
  unsigned excludes : 1; /* in memory, like the next five: it tells its partner so */
  unsigned blocks : 1;   /* it exchanges no message of Raft with the absent voter */
  unsigned trusts : 1;   /* it has heard that its partner excludes that voter too */
  unsigned dueLog : 6;   /* the partner's log then, until this voter has reached it */
  unsigned dueTerm : 2;  /* the same for its term */
  unsigned asked : 1;    /* its campaign has been able to reach the absent voter */
#endif
  unsigned loading : 1   /* its log is a fetched checkpoint, which Raft doesn't know of yet */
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
byte finals;             /* the entries that end the change */
byte released;           /* the entries that a voter which joins or leaves may be sent */
byte plain;              /* the entries that spend no token: commits, and barriers that name another voter */
#ifdef TOKEN
byte tokenVoters;        /* how many voters there were when the token was left, or 0 */
byte stoppedLog;         /* the log of the token's owner when it stopped */
byte stoppedTerm;        /* its term then, plus one; or 0 */
#endif

#ifdef EXCLUSION
byte sent[TERMS + 1];    /* what each term's leader has been able to send to the absent voter */
byte absentLed;          /* the terms that the absent voter has led */
#endif

hidden Voter spare;
hidden byte a, b, n, best, used, set, down, electable;

#define HAS(set, number)  ((set) & BIT((number) - 1))
#define FLOOR(i)          start[v[i].start].floor
#ifdef NO_FLOOR
#define BACKS(i, j)       true
#else
#define BACKS(i, j)       (v[j].log >= FLOOR(i))
#endif
#ifdef VOTES_WHILE_LOADING
#define VOTES_BY(i)       (v[i].loading -> 0 : v[i].log)
#else
#define VOTES_BY(i)       v[i].log
#endif
#define KEY(i) \
  (v[i].log | v[i].term << 6 | v[i].voted << 8 | v[i].leads << 9 | v[i].campaign << 10 | \
   v[i].start << 12 | v[i].silent << 15 | v[i].damaged << 16 | v[i].votes << 17 | \
   v[i].acks << 20 | v[i].heard << 26 | v[i].loading << 31)
#ifdef TOKEN
#define PART(i)           (v[i].owner << 2 | v[i].named << 1 | v[i].holds)
#else
#define PART(i)           0
#endif
#define IS_AFTER(i, j)    (KEY(i) > KEY(j) || KEY(i) == KEY(j) && PART(i) > PART(j))
#if VOTERS == 5
#define EACH(f, x)        (f(0, x) + f(1, x) + f(2, x) + f(3, x) + f(4, x))
#elif VOTERS == 4
#define EACH(f, x)        (f(0, x) + f(1, x) + f(2, x) + f(3, x))
#else
#define EACH(f, x)        (f(0, x) + f(1, x) + f(2, x))
#endif
#define VALUE(k, field)   (v[k].field)
#define MEMBER(k, field)  (((v[k].field) != 0) << k)
#define ONE(k, voters)    ((voters) >> k & 1)
#define SUM(field)        EACH(VALUE, field)
#define WHO(field)        EACH(MEMBER, field) /* a set of voters, as bits */
#define SIZE(voters)      EACH(ONE, voters)
#define FIRST(count)      (BIT(count) - 1)
#define COUNT(condition)  n = 0; for (a : 0 .. VOTERS - 1) { n = n + ((condition) != 0) }
#define FIRST_FREE(field) \
  used = 0; for (a : 0 .. VOTERS - 1) { used = used | BIT(v[a].field) }; \
  n = 1; do :: used & BIT(n) -> n++ :: else -> break od

/* ---- Who votes, by a log ---- */

#define FEWER             (OLD < NEW -> OLD : NEW)
#define OLD_SET           FIRST(OLD)
#ifdef SWAP
#define JOINT             1
#define NEW_SET           11
#define STAYERS           2
#else
#define JOINT             (OLD != NEW)
#define NEW_SET           FIRST(NEW)
#define STAYERS           FEWER
#endif
#define BY(log, old, joint, new) ((log) & finals -> new : ((log) & JOINT -> joint : old))
#define NAMED(log)        BY(log, OLD_SET, FIRST(VOTERS), NEW_SET)
#define STAYING(log)      BY(log, OLD_SET, FIRST(STAYERS), NEW_SET)
#define MOST_OLD(voters)  (2 * SIZE((voters) & OLD_SET) > OLD)
#define MOST_NEW(voters)  (2 * SIZE((voters) & NEW_SET) > NEW)
#define MOST_STAYING(voters, log) \
  BY(log, MOST_OLD(voters), (2 * SIZE((voters) & FIRST(STAYERS)) > STAYERS), MOST_NEW(voters))
#define QUORUM(voters, log) \
  (((log) & finals || MOST_OLD(voters)) && (!((log) & JOINT) || MOST_NEW(voters)))
#define MINORITY(of)      MAX(1, ((of) - 1) / 2)

/* A bound for five voters: the change commits, then old voters restart, and only then one stands. */
#ifdef AFTER_CHANGE
#define IN_TURN_TO_RESTART(i) (committed & finals && i < OLD)
#define IN_TURN_TO_STAND      (restarts == RESTARTS)
#else
#define IN_TURN_TO_RESTART(i) true
#define IN_TURN_TO_STAND      true
#endif

#ifdef LEAVER_STANDS
#define MAY_STAND(i)      ONE(i, NAMED(v[i].log))
#else
#define MAY_STAND(i)      ONE(i, BY(v[i].log, OLD_SET, NEW_SET, NEW_SET))
#endif

#ifdef NO_GATE
#define MAY_SEND(i, log, e) true
#else
#define MAY_SEND(i, log, e) (released & BIT(e) || ONE(i, STAYING(log) | STAYING((log) & UP_TO(e))))
#endif

#ifdef NO_STRANGERS
#define PRE_VOTES(i, j)   ONE(j, NAMED(v[i].log))
#else
#define PRE_VOTES(i, j)   true
#endif

#define ABSENT 2
#define PARTNER(i) ((i) == 0)

#if defined(EXCLUSION) && !defined(NO_BLOCKING)
#define VOTE_PASSES(i, j)      (i == ABSENT -> v[j].asked : j != ABSENT || !v[i].blocks)
#define APPEND_PASSES(i, T, e) (i == ABSENT -> sent[T] & BIT(e) : !(absentLed & BIT(T) && v[i].blocks))
#else
#define VOTE_PASSES(i, j)      true
#define APPEND_PASSES(i, T, e) true
#endif

/* ---- Raft ---- */

inline spendOnOwnEntry(i) {
#if defined(TOKEN) && !defined(KEPT_PAST_BARRIER)
  v[i].holds = 0
#else
  skip
#endif
}

inline stepDown(i) {
  for (a : 0 .. VOTERS - 1) {
    if :: v[i].campaign -> v[a].votes = v[a].votes & ~BIT(v[i].campaign - 1) :: else fi;
    if :: v[i].leads -> v[a].acks = v[a].acks & ~OWNED_BY(v[i].term) :: else fi
  };
#ifdef EXCLUSION
  v[i].asked = 0;
#endif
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
    IN_TURN_TO_STAND && !v[i].silent && !v[i].loading && MAY_STAND(i) && BACKS(i, i) &&
    v[i].term < T && T <= TERMS &&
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
    j < VOTERS && v[j].campaign && !v[i].silent && v[j].log >= VOTES_BY(i) && BACKS(i, j) &&
    VOTE_PASSES(i, j) &&
    (v[j].term > v[i].term || v[j].term == v[i].term && !v[i].voted) ->
    printf("%d votes for %d\n", i, j);
    enter(i, v[j].term);
    v[i].voted = 1;
    v[i].votes = v[i].votes | BIT(v[j].campaign - 1);
    set = WHO(votes & BIT(v[j].campaign - 1));
    if
    :: QUORUM(set, v[j].log) ->
       assert(written[v[j].term] == 0); /* one leader a term */
       stepDown(j);
       v[j].leads = 1;
       spendOnOwnEntry(j);
       written[v[j].term] = v[j].log | BIT((v[j].term - 1) * PER_TERM)
    :: else
    fi
  }
}

#define MAY_LOG(i, e) (v[i].leads && TERM_OF(e) == v[i].term && written[v[i].term] >> (e - 1) == 1)

/* This entry ends the change, once the leader has committed one under the joint voters. */
inline propose(i, e) {
  d_step {
    MAY_LOG(i, e) ->
    printf("%d logs entry %d\n", i, e);
    if
    :: written[v[i].term] & JOINT && !(written[v[i].term] & finals) && committed & BIT(e - 1) ->
       finals = finals | BIT(e)
    :: else
    fi;
    written[v[i].term] = written[v[i].term] | BIT(e);
    spendOnOwnEntry(i)
  }
}

/* Voter i flushes the log of term T's leader, up to entry e. The leader does so as any other. */
inline store(i, T, e) {
  printf("%d stores the log of term %d up to entry %d\n", i, T, e);
  enter(i, T);
  if :: v[i].campaign -> stepDown(i) :: else fi;
  best = written[T] & UP_TO(e);
  if :: best & ~v[i].log & ~plain -> spendOnOwnEntry(i) :: else fi;
  if :: (v[i].log & best) != best -> v[i].log = best :: else fi;
  COUNT(v[a].leads && v[a].term == T);
  if :: n -> v[i].acks = v[i].acks | best & OWNED_BY(T) :: else fi
}

#define TAKES(i, T, e) \
  (T <= TERMS && written[T] & BIT(e) && !v[i].silent && !v[i].loading && T >= v[i].term && \
   APPEND_PASSES(i, T, e))

inline append(i, T, e) {
  d_step { TAKES(i, T, e) && MAY_SEND(i, written[T], e) -> store(i, T, e) }
}

/* ---- Checkpoints ---- */

/* A checkpoint cut at entry e is on disk, and so counts towards the floor, before it has loaded. */
inline fetch(i, T, e) {
  d_step {
    TAKES(i, T, e) && committed & BIT(e) & ~v[i].log && !v[i].leads ->
    store(i, T, e);
    printf("  as a checkpoint\n");
    v[i].loading = 1
  }
}

inline load(i) {
  d_step { v[i].loading -> v[i].loading = 0 }
}

/* ---- Restarts ---- */

inline newRound(number) {
  for (a : 0 .. VOTERS - 1) { v[a].heard = v[a].heard & ~BIT(number - 1) };
#ifdef ANY_EMPTY
  for (a : 0 .. VOTERS - 1) { v[a].lost = v[a].lost & v[a].heard };
#endif
  start[number].term = 0;
  start[number].log = 0
}

inline endStart(i) {
  newRound(v[i].start);
  start[v[i].start].older = 0;
  start[v[i].start].floor = 0;
  v[i].start = 0
}

inline stopExcluding(i) {
  v[i].excludes = 0; v[i].trusts = 0; v[i].dueLog = 0; v[i].dueTerm = 0
}

inline reboot(i) {
  printf("%d restarts\n", i);
#ifdef RESTARTS
  restarts++;
#endif
  stepDown(i);
  v[i].loading = 0;
#ifdef EXCLUSION
  stopExcluding(i);
  v[i].blocks = 0;
#endif
#ifdef TOKEN
  v[i].holds = 0;
  /* A token that its owner never wrote down is worth nothing. */
  if
  :: v[i].owner && stoppedTerm == 0 ->
     for (b : 0 .. VOTERS - 1) { v[b].owner = 0; v[b].named = 0; v[b].holds = 0 };
     tokenVoters = 0
  :: else
  fi;
#endif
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
#define MAY_RESTART(i) \
  (IN_TURN_TO_RESTART(i) && restarts < RESTARTS && SUM(start != 0) - (v[i].start != 0) < STARTING)
#else
#define MAY_RESTART(i) (SUM(start != 0) - (v[i].start != 0) < STARTING)
#endif
#ifdef ANY_EMPTY
#define MAY_LOSE(i)    MAY_RESTART(i)
#define MAY_GO_BACK(i) false
#else
#define MAY_LOSE(i) \
  (MAY_RESTART(i) && (v[i].damaged || SUM(damaged) < MINORITY((committed & finals -> NEW : FEWER))))
#define MAY_GO_BACK(i) MAY_LOSE(i)
#endif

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
    TERM_OF(e) <= v[i].term && PREFIX(e) & BIT(e) && MAY_GO_BACK(i) &&
    MAY_SEND(i, written[TERM_OF(e)], e) ->
    lose(i, PREFIX(e), TERM_OF(e))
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

#ifdef TOKEN
#define NOT_FOR(i) (v[i].owner -> plain : 0)
#else
#define NOT_FOR(i) 0
#endif

/* A leader has committed entry e, which it logged after voter i restarted. */
inline barrier(i, e) {
  d_step {
    v[i].silent && committed & ~start[v[i].start].older & ~NOT_FOR(i) & BIT(e) ->
    admit(i, TERM_OF(e), PREFIX(e));
    newRound(v[i].start)
  }
}

#if defined(FIXED_FLOOR)
#define ASKS(i) (v[i].silent)
#elif defined(NO_ROUNDS) /* a bound for five voters */
#define ASKS(i) false
#else
#define ASKS(i) (v[i].start)
#endif

#define HEARD(i)    (WHO(heard & BIT(v[i].start - 1)) | BIT(i))
#define HIGHEST(i)  MAX(start[v[i].start].log, v[i].log)
#define ALL_OF(i, voters) ((HEARD(i) & voters) == voters)

/* A voter's list is the new one from the moment that the change has committed. */
#define MAY_BE_OUTGROWN(i) (committed & finals && BY(HIGHEST(i), OLD, STAYERS, NEW) / 2 + 1 <= MINORITY(NEW))

#if defined(SOME_ANSWERS)
#define HAS_HEARD(i) (SIZE(HEARD(i)) > MAJORITY)
#elif defined(LOG_ALONE)
#define HAS_HEARD(i) ALL_OF(i, NAMED(HIGHEST(i)))
#elif defined(SOME_LISTED)
#define HAS_HEARD(i) (ALL_OF(i, NAMED(HIGHEST(i))) && (!(committed & finals) || MOST_NEW(HEARD(i))))
#else
#define HAS_HEARD(i) (ALL_OF(i, NAMED(HIGHEST(i))) && (!MAY_BE_OUTGROWN(i) || ALL_OF(i, NEW_SET)))
#endif

/* A change that the highest log has begun may have ended, or may never have reached the others. */
#ifdef ANY_EMPTY
#define LOST(i) (WHO(lost & BIT(v[i].start - 1)) | v[i].damaged << i)
#ifdef TRUSTS_JOINT
#define BY_OLD(log) !((log) & JOINT)
#else
#define BY_OLD(log) !((log) & finals)
#endif
#define LOST_MOST(i) (BY_OLD(HIGHEST(i)) && MOST_OLD(LOST(i)) || HIGHEST(i) & JOINT && MOST_NEW(LOST(i)))
#else
#define LOST_MOST(i) false
#endif

/* A starting voter keeps the promise on which its partner may rely. */
inline inherit(i, j) {
#if defined(EXCLUSION) && !defined(NOT_INHERITED)
  if :: i < ABSENT && v[i].silent && v[j].excludes -> v[i].blocks = 1 :: else fi
#else
  skip
#endif
}

/* An exclusion lasts through the change that replaces the absent voter, and through no other. */
#ifdef SWAP
#define ENDS_EXCLUSION finals
#else
#define ENDS_EXCLUSION JOINT
#endif
#define VOUCHES(j) (v[j].trusts && !v[j].dueLog && !v[j].dueTerm && !(v[j].log & ENDS_EXCLUSION))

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
#ifdef ANY_EMPTY
    v[j].lost = v[j].lost | v[j].damaged << (b - 1);
#endif
#ifdef EXCLUSION
    inherit(i, j);
    if :: i < ABSENT && VOUCHES(j) -> v[ABSENT].heard = v[ABSENT].heard | BIT(b - 1) :: else fi;
#endif
#if defined(TOKEN) && !defined(KEPT_PAST_ROUND)
    if :: v[i].owner -> v[j].holds = 0 :: else fi;
#endif
    /* Only what can change the verdict is kept. */
    if :: v[i].silent && v[j].term > MAX(start[b].term, v[i].term) -> start[b].term = v[j].term :: else fi;
    if :: v[j].log > MAX(start[b].log, v[i].silent * v[i].log) -> start[b].log = v[j].log :: else fi
  }
}

/* The answers may be weighed long after they were given. */
inline judge(i) {
  d_step {
    v[i].start && HAS_HEARD(i) && !LOST_MOST(i) ->
    b = v[i].start;
    if
    :: v[i].silent -> admit(i, start[b].term, start[b].log)
    :: !v[i].silent && start[b].log < FLOOR(i) -> FLOOR(i) = start[b].log
    :: else
    fi;
    newRound(b)
  }
}

/* ---- An absent voter ---- */

#ifdef EXCLUDES_WHILE_BEHIND
#define MAY_EXCLUDE(i) (!v[i].silent)
#elif defined(TOKEN) /* A voter is mute from the moment that it leaves its token. */
#define MAY_EXCLUDE(i) (!v[i].start && !(v[i].owner && stoppedTerm == 0))
#else
#define MAY_EXCLUDE(i) (!v[i].start)
#endif

inline exclude(i) {
  d_step {
    MAY_EXCLUDE(i) && !v[i].excludes ->
    printf("%d excludes %d\n", i, ABSENT);
    v[i].excludes = 1;
    v[i].blocks = 1
  }
}

inline trust(i) {
  d_step {
    v[i].excludes && v[PARTNER(i)].excludes && !v[i].trusts ->
    printf("%d hears that its partner excludes %d\n", i, ABSENT);
    if :: v[PARTNER(i)].leads -> store(PARTNER(i), v[PARTNER(i)].term, ENTRIES - 1) :: else fi;
#ifndef VOUCHES_AT_ONCE
    v[i].dueLog = v[PARTNER(i)].log;
    v[i].dueTerm = v[PARTNER(i)].term;
#endif
    v[i].trusts = 1
  }
}

inline endExclusion(i) {
  d_step { v[i].excludes -> printf("%d stops excluding\n", i); stopExcluding(i) }
}

#ifdef UNBLOCKS_ALONE
#define IS_RELEASED(i) true
#else
#define IS_RELEASED(i) (!v[PARTNER(i)].trusts)
#endif

inline unblock(i) {
  d_step {
    v[i].blocks && !v[i].excludes && IS_RELEASED(i) -> printf("%d unblocks\n", i); v[i].blocks = 0
  }
}

inline noteExclusion() {
  for (b : 0 .. VOTERS - 1) {
    if :: v[b].leads && !v[b].blocks -> sent[v[b].term] = written[v[b].term] :: else fi;
    if :: v[b].leads && b == ABSENT -> absentLed = absentLed | BIT(v[b].term) :: else fi;
    if :: v[b].campaign && !v[b].blocks -> v[b].asked = 1 :: else fi;
    if
    :: v[b].log >= v[b].dueLog && v[b].term >= v[b].dueTerm -> v[b].dueLog = 0; v[b].dueTerm = 0
    :: else
    fi
  }
}

/* ---- Writing a voter off ---- */

#if defined(WRITES_OFF_FREELY) || defined(ANY_EMPTY)
#define MAY_WRITE_OFF(j) v[j].silent
#elif defined(WRITES_OFF_RUNNING)
#define MAY_WRITE_OFF(j) (v[j].damaged || SUM(damaged) < MINORITY(VOTERS))
#else
#define MAY_WRITE_OFF(j) (v[j].silent && (v[j].damaged || SUM(damaged) < MINORITY(VOTERS)))
#endif

/* Voter i takes j, which is down, to have answered with an empty disk. It may return with its own. */
inline writeOff(i, j) {
  d_step {
    j < VOTERS && i != j && v[i].start && !HAS(v[j].heard, v[i].start) && MAY_WRITE_OFF(j) ->
    printf("%d writes %d off\n", i, j);
#ifndef WRITES_OFF_FREELY
    v[j].damaged = 1;
#endif
#ifdef ANY_EMPTY
    v[j].lost = v[j].lost | BIT(v[i].start - 1);
#endif
    v[j].heard = v[j].heard | BIT(v[i].start - 1)
  }
}

/* ---- A clean stop ---- */

#if defined(EXCLUSION) && !defined(TOKEN_WITH_ABSENT)
#define MAY_HOLD(i, j)    (j != ABSENT || !v[i].blocks)
#else
#define MAY_HOLD(i, j)    true
#endif

#ifdef ANY_HOLDER
#define HOLDERS_OF(count) 2
#define UNSPENT           (SUM(holds) > 0)
#elif defined(ONE_HOLDER)
#define HOLDERS_OF(count) 1
#define UNSPENT           (SUM(holds) == HOLDERS)
#else
#define HOLDERS_OF(count) (((count) - 1) / 2)
#define UNSPENT           (SUM(holds) == HOLDERS)
#endif
#define HOLDERS           HOLDERS_OF(tokenVoters)

/* How many voters there are by voter i's log, or 0 during the change. */
#define COUNTED_BY(i)     BY((v[i].leads -> written[v[i].term] : v[i].log), OLD, 0, NEW)
#ifdef KEPT_PAST_CHANGE
#define VOIDS(k, unused)  0
#else
#define VOIDS(k, unused)  (v[k].holds && COUNTED_BY(k) != tokenVoters)
#endif

inline proposeCommit(i, e) {
  d_step { MAY_LOG(i, e) -> written[v[i].term] = written[v[i].term] | BIT(e); plain = plain | BIT(e) }
}

/* Voter i leaves its token with voter j, and may go on for a while. There is one token in all. */
inline deposit(i, j) {
  d_step {
    j < VOTERS && i != j && !v[i].start && !v[j].named && MAY_HOLD(i, j) &&
    MAX(i, j) < COUNTED_BY(i) && COUNTED_BY(j) == COUNTED_BY(i) &&
    (tokenVoters == 0 || tokenVoters == COUNTED_BY(i)) && SUM(named) < HOLDERS_OF(COUNTED_BY(i)) &&
    SUM(owner) == v[i].owner && stoppedTerm == 0 ->
    printf("%d leaves its token with %d\n", i, j);
    tokenVoters = COUNTED_BY(i);
    v[i].owner = 1;
    v[j].named = 1;
    v[j].holds = 1
  }
}

inline stopCleanly(i) {
  d_step {
    v[i].owner && !v[i].start && SUM(named) == HOLDERS && stoppedTerm == 0 &&
    COUNTED_BY(i) == tokenVoters && MAY_RESTART(i) ->
    stoppedLog = v[i].log;
    stoppedTerm = v[i].term + 1;
    reboot(i); skip
  }
}

inline copyOfStoppedDisk(i) {
  d_step { v[i].owner && stoppedTerm && MAY_LOSE(i) -> lose(i, stoppedLog, stoppedTerm - 1) }
}

inline redeem(i) {
  d_step {
    v[i].owner && v[i].silent && v[i].log == stoppedLog && v[i].term + 1 == stoppedTerm && UNSPENT &&
    EACH(VOIDS, 0) == 0 ->
    for (b : 0 .. VOTERS - 1) { if :: v[b].holds -> inherit(i, b) :: else fi };
    admit(i, v[i].term, v[i].log);
#ifdef ANY_HOLDER
    b = 0; do :: !v[b].holds -> b++ :: else -> break od;
    v[b].holds = 0
#else
    for (b : 0 .. VOTERS - 1) { v[b].holds = 0 }; skip
#endif
  }
}

/* ---- After every step ---- */

inline commit() {
  for (b : 0 .. ENTRIES - 1) {
    set = WHO(acks & BIT(b));
    best = PREFIX(b);
    if :: JOINT && MOST_STAYING(set, best) -> released = released | best :: else fi;
    if :: QUORUM(set, best) -> committed = committed | BIT(b) :: else fi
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

/*
 * The same through a change. The highest log, which may become every floor, is that of a voter that
 * may stand. And with no voter starting, one can win while any that a quorum can spare is down.
 */
inline checkSomeoneCanWin() {
  COUNT(v[a].log == best && MAY_STAND(a));
  assert(n > 0); /* the highest log can stand */
  for (down : 0 .. VOTERS - 1) {
    set = FIRST(VOTERS) & ~BIT(down);
    electable = SUM(start) != 0 || !QUORUM(set, JOINT);
    for (b : 0 .. VOTERS - 1) {
      set = 0;
      for (a : 0 .. VOTERS - 1) {
        if :: a != down && v[a].log <= v[b].log && PRE_VOTES(a, b) -> set = set | BIT(a) :: else fi
      };
      electable = electable || b != down && MAY_STAND(b) && QUORUM(set, v[b].log)
    };
    assert(electable)
  }
}

inline copy(into, from) {
  into.log = from.log; into.term = from.term; into.voted = from.voted; into.leads = from.leads;
  into.campaign = from.campaign; into.start = from.start; into.silent = from.silent;
  into.damaged = from.damaged; into.votes = from.votes; into.acks = from.acks; into.heard = from.heard;
#ifdef TOKEN
  into.owner = from.owner; into.named = from.named; into.holds = from.holds;
#endif
#ifdef EXCLUSION
  into.excludes = from.excludes; into.blocks = from.blocks; into.trusts = from.trusts;
  into.dueLog = from.dueLog; into.dueTerm = from.dueTerm; into.asked = from.asked;
#endif
#ifdef ANY_EMPTY
  into.lost = from.lost;
#endif
  into.loading = from.loading
}

#if defined(EXCLUSION) || defined(SWAP)
#define KEEPS_PLACE(b) (b == FEWER || b == ABSENT)
#else
#define KEEPS_PLACE(b) (b == FEWER)
#endif

inline sortVoters() {
  for (a : 1 .. VOTERS - 1) {
    b = a;
    do
    :: b > 0 && !KEEPS_PLACE(b) && IS_AFTER(b - 1, b) ->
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
  CHECKPOINT_STEPS(i) TOKEN_STEPS(i) WRITE_OFF_STEPS(i) \
  FOR_ENTRY(i, 0) FOR_ENTRY(i, 1) FOR_ENTRY(i, 2) FOR_ENTRY(i, 3) FOR_ENTRY(i, 4) FOR_ENTRY(i, 5)
#define FOR_ENTRY(i, e) \
  :: append(i, 1, e) :: append(i, 2, e) :: append(i, 3, e) :: oldDisk(i, e) :: barrier(i, e)

#ifdef CHECKPOINTS
#define CHECKPOINT_STEPS(i) :: load(i) FETCH(i, 0) FETCH(i, 1) FETCH(i, 2) FETCH(i, 3)
#define FETCH(i, e)         :: fetch(i, 1, e) :: fetch(i, 2, e) :: fetch(i, 3, e)
#else
#define CHECKPOINT_STEPS(i)
#endif

#ifdef TOKEN
#define TOKEN_STEPS(i) \
  :: deposit(i, 0) :: deposit(i, 1) :: deposit(i, 2) :: deposit(i, 3) :: deposit(i, 4) \
  :: stopCleanly(i) :: copyOfStoppedDisk(i) :: redeem(i) :: proposeCommit(i, 1) :: proposeCommit(i, 3)
#else
#define TOKEN_STEPS(i)
#endif

#ifdef WRITE_OFF
#define WRITE_OFF_STEPS(i) \
  :: writeOff(i, 0) :: writeOff(i, 1) :: writeOff(i, 2) :: writeOff(i, 3) :: writeOff(i, 4)
#else
#define WRITE_OFF_STEPS(i)
#endif

#define EXCLUSION_STEPS(i) :: exclude(i) :: trust(i) :: endExclusion(i) :: unblock(i)

active proctype cluster() {
#if JOINT
  /* A voter that stays leads term 1, and has logged the joint entry. */
  d_step {
    for (a : 0 .. VOTERS - 1) { v[a].term = 1; v[a].voted = 1 };
    v[0].leads = 1;
    written[1] = JOINT;
#ifdef TOKEN
    plain = JOINT
#endif
  };
#endif
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2)
#if VOTERS > 3
       STEPS(3)
#endif
#if VOTERS > 4
       STEPS(4)
#endif
#ifdef EXCLUSION
       EXCLUSION_STEPS(0) EXCLUSION_STEPS(1)
#endif
       fi;
       d_step {
         commit();
         noteCaughtUp();
#ifdef EXCLUSION
         noteExclusion();
#endif
#ifdef EAGER
         takeHarmlessAnswers();
#endif
         checkNothingIsLost();
#ifndef SAFETY_ONLY
         checkSomeoneCanLead();
#if JOINT
         checkSomeoneCanWin();
#endif
#endif
#ifndef KEEP_NAMES /* for a trail that is easier to read */
         sortVoters()
#endif
       }
     }
  od
}
