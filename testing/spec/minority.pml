/*
 * Two starts that restart.pml leaves out, in which one voter's log is outside Raft's order.
 *
 * By default the cluster has grown from voter 0, which is then put back to when it was alone. It
 * needs nobody's vote, so each start raises its term, and its short log may pass for the longest.
 * With FOUNDED, the cluster was restored, and only voter 0 has the checkpoint that it starts from.
 *
 * Rounds and elections take one step here. restart.pml shows that their interleavings are harmless.
 */

#define MAJORITY (VOTERS / 2 + 1)

/* How much a log holds. Only WITH_COMMIT has the commit that must be kept. */
#define NOTHING     0
#define ALONE       1
#define GROWN       2
#define WITH_COMMIT 3

typedef Voter {
  unsigned log : 2;
  unsigned last : 3;     /* the term of its last entry */
  unsigned term : 3;
  unsigned floor : 5;
  unsigned admitted : 1;
  unsigned outsider : 1; /* it was told that it is not one of the voters */
  unsigned leads : 1
};

Voter v[VOTERS];
bit ledAlone;   /* voter 0 was admitted on its own word */
bit ownCommit;  /* its log holds a commit that it acknowledged alone */
byte losses;
byte restarts;
hidden byte a, n, best, top;

#define END(i)      (v[i].last * 4 + v[i].log)
#define IS_ALONE(i) (v[i].log == ALONE)
#define MAX(x, y)   ((x) > (y) -> (x) : (y))

inline reboot(i) {
  v[i].admitted = 0; v[i].leads = 0; v[i].outsider = 0; v[i].floor = 0;
  if :: i == 0 -> ledAlone = 0 :: else fi
}

inline restart(i) {
#ifdef RESTARTS
  d_step { restarts < RESTARTS -> restarts++; reboot(i); skip }
#else
  d_step { reboot(i); skip }
#endif
}

inline loseDisk(i, oldLog) {
  reboot(i);
  v[i].log = oldLog; v[i].last = (oldLog != NOTHING); v[i].term = v[i].last
}

#ifdef FOUNDED
#define ONCE_HAD(i, oldLog) (oldLog == NOTHING)
#else
#define ONCE_HAD(i, oldLog) (oldLog != ALONE || i == 0)
#endif

inline lose(i, oldLog) {
  d_step {
    losses < MAJORITY - 1 && ONCE_HAD(i, oldLog) ->
    losses++;
    loseDisk(i, oldLog);
    if :: i == 0 -> ownCommit = 0 :: else fi
  }
}

inline leadAlone() {
  d_step {
    IS_ALONE(0) && !v[0].admitted && v[0].term < TERMS - 1 ->
    v[0].term++; v[0].last = v[0].term; v[0].admitted = 1; v[0].leads = 1; ledAlone = 1; ownCommit = 1
  }
}

/* Voter i hears from everyone. Any log that names several voters comes with a higher epoch. */
inline rounds(i) {
  d_step {
    !v[i].admitted ->
    best = i; top = 0; n = 0;
    for (a : 0 .. VOTERS - 1) {
      if :: END(a) > END(best) -> best = a :: else fi;
      top = MAX(top, v[a].term);
      n = n + (v[a].log >= GROWN)
    };
    if
#ifndef TRUSTS_LONE_LOG
    :: IS_ALONE(best) && n > 0 -> skip
#endif
#ifndef TRUSTS_EMPTY_LOGS
    :: v[best].log == NOTHING -> skip
#endif
    :: else ->
       v[i].admitted = 1; v[i].term = top; v[i].floor = END(best);
       v[i].outsider = IS_ALONE(best) && i != 0
    fi
  }
}

inline loneBarrier(i) {
#ifdef TRUSTS_LONE_BARRIER
  d_step {
    i != 0 && !v[i].admitted && IS_ALONE(0) && v[0].leads ->
    v[i].admitted = 1; v[i].term = MAX(v[i].term, v[0].term); v[i].floor = END(0)
  }
#else
  false
#endif
}

/* The operator does as an outsider says, and the lone leader's log replaces the outsider's. */
inline add(i) {
  d_step { v[i].outsider && v[0].leads -> assert(v[i].log != WITH_COMMIT) /* overwritten */ }
}

#ifdef LONE_VOTES
#define MAY_VOTE(i) true
#else
#define MAY_VOTE(i) !(i == 0 && ledAlone)
#endif
#define BACKS(i, j) (v[i].admitted && MAY_VOTE(i) && END(j) >= END(i) && END(j) >= v[i].floor)

inline elect(j) {
  d_step {
    !IS_ALONE(j) && BACKS(j, j) && v[j].term < TERMS ->
    n = 0; top = 0;
    for (a : 0 .. VOTERS - 1) { if :: BACKS(a, j) -> n++; top = MAX(top, v[a].term) :: else fi };
    if
    :: n >= MAJORITY && top < TERMS ->
       assert(v[j].log == WITH_COMMIT); /* elected without the commit */
       for (a : 0 .. VOTERS - 1) { if :: BACKS(a, j) -> v[a].term = top + 1; v[a].leads = 0 :: else fi };
       v[j].leads = 1; v[j].last = top + 1
    :: else
    fi
  }
}

/* Leader j sends voter i its checkpoint, which can't be compared with i's log. */
inline install(i, j) {
  d_step {
    j < VOTERS && v[j].leads && !IS_ALONE(j) && i != j && v[i].admitted && v[i].term <= v[j].term ->
    if
#ifndef OVERWRITES_LONE_LOG
    :: IS_ALONE(i) -> loseDisk(i, NOTHING); ownCommit = 0
#endif
    :: else ->
       assert(!(i == 0 && ownCommit)); /* destroyed, and not set aside */
       v[i].log = v[j].log; v[i].last = v[j].last; v[i].term = v[j].term; v[i].leads = 0
    fi
  }
}

#define STEPS(i) \
  :: restart(i) :: lose(i, NOTHING) :: lose(i, ALONE) :: lose(i, GROWN) \
  :: rounds(i) :: loneBarrier(i) :: add(i) :: elect(i) \
  :: install(i, 0) :: install(i, 1) :: install(i, 2) :: install(i, 3) :: install(i, 4)

active proctype cluster() {
#ifdef FOUNDED
  d_step { v[0].log = WITH_COMMIT; v[0].last = 1; v[0].term = 1 };
#else
  /* A bare majority has the commit, which is of an early term or of a late one. */
  byte term;
  if :: term = 1 :: term = 3 fi;
  d_step {
    for (a : 0 .. VOTERS - 1) {
      v[a].log = (a < MAJORITY -> WITH_COMMIT : GROWN);
      v[a].last = term; v[a].term = term; v[a].admitted = 1
    };
    skip
  };
#endif
end:
  do
  :: leadAlone()
  STEPS(0) STEPS(1) STEPS(2)
#if VOTERS == 5
  STEPS(3) STEPS(4)
#endif
  od
}
