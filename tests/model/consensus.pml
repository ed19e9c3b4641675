/*
 * Election, commit, recovery from an old disk or an outage, restarts for snapshots, and the dropping of a
 * refused batch.
 *
 * Abstractions:
 * - Each master appends one batch, so a log is a set of terms, held as a bit mask.
 * - A message takes effect in one step. Its delay shows in what the receiver remembers: votes, grants and
 *   recovery replies are counted after their senders have moved on or restarted.
 * - Any node may time out or refuse a batch at any moment, which covers pre-vote, handover and every clock.
 * - A node restarts at most once, so the incarnations that a node knows are a set of nodes.
 * - Site 0 may be rolled back, undetectably. An empty disk is the extreme case.
 * - Progress is checked as a safety property, with CHECK_PROGRESS: from any state, all faults may freeze
 *   around a connected, healthy quorum, and neither recovery nor a master outside it may then block it.
 *
 * Each BUG_ macro removes one safeguard, and must make the check fail.
 */
#ifndef SITE_COUNT
#define SITE_COUNT 3
#endif
#ifndef SITE_SIZE
#define SITE_SIZE 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif
/* Sets of nodes. Smaller ones bound the search for six voters. */
#ifndef CANDIDATES
#define CANDIDATES 255
#endif
#ifndef RESTARTING_NODES
#define RESTARTING_NODES 255
#endif
/* The one batch that nodes may refuse, or 0. */
#ifndef REFUSED_TERM
#define REFUSED_TERM 0
#endif

#define VOTER_COUNT (SITE_COUNT * SITE_SIZE) /* 3, 4 or 6. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define SITE_OF(node) ((BIT(SITE_SIZE) - 1) << ((node) / SITE_SIZE * SITE_SIZE))
/* No site holds a majority, so every majority spans two sites. */
#define IS_QUORUM(set) (2 * COUNT(set) > VOTER_COUNT)
#define IS_BLOCKING(set) (2 * COUNT(set) >= VOTER_COUNT)
#define BEFORE(log, first_term) ((log) & (BIT(first_term) - 1))
#define LAST_TERM(log) ((log) >= 16 -> 4 : ((log) >= 8 -> 3 : ((log) >= 4 -> 2 : ((log) >= 2 -> 1 : 0))))
#define CONTAINS(log, prefix) (BEFORE(log, LAST_TERM(prefix) + 1) == (prefix))

mtype = { FOLLOWER, CANDIDATE, MASTER, RECOVERING }

/* Durable. */
byte term[VOTER_COUNT];
bool has_voted[VOTER_COUNT];
byte log[VOTER_COUNT];
byte known_restarts[VOTER_COUNT];

/* Volatile. */
mtype role[VOTER_COUNT] = FOLLOWER;
byte supporters[VOTER_COUNT]; /* A candidate's grants, a master's votes, or replies of recovered peers. */
byte unconfirmed[VOTER_COUNT]; /* Replies of peers that were recovering too. */
byte refusers[VOTER_COUNT];   /* Of a master: those that testify against REFUSED_TERM. */
bool may_have_voted[VOTER_COUNT]; /* For the refused batch. */
bool has_committed[VOTER_COUNT];
byte outage_peers[VOTER_COUNT]; /* Of a recovered node: those that may still take it for one that restarted. */

byte dropping_terms; /* The terms whose master must drop the refused batch. */

/* History, for the assertions. */
byte restarted;
byte faulted;   /* Recovering after a fault, which a restart for a snapshot is not. */
byte in_outage; /* Recovering since a moment at which a quorum was. */
byte bad_disks;
byte master_terms;
byte committed[MAX_TERM + 1]; /* The log that the master of each term committed. */

hidden byte counter;
hidden byte holders;
hidden byte healthy;
hidden byte linked;

inline become(node, new_role) {
  role[node] = new_role;
  supporters[node] = 0;
  unconfirmed[node] = 0;
  refusers[node] = 0;
  has_committed[node] = false
}

inline adopt_term(node, new_term) {
  if
  :: new_term > term[node] ->
     term[node] = new_term;
     has_voted[node] = false;
     if
     :: role[node] != RECOVERING -> become(node, FOLLOWER)
     :: else
     fi
  :: else
  fi
}

/* What earlier incarnations said no longer counts. */
inline learn_restarts(node, restarts) {
#ifndef BUG_KEEP_OLD_VOTES
  supporters[node] = supporters[node] & ~((restarts) & ~known_restarts[node]);
  unconfirmed[node] = unconfirmed[node] & ~((restarts) & ~known_restarts[node]);
#endif
  known_restarts[node] = known_restarts[node] | (restarts)
}

inline note_master() {
#ifdef BUG_TRUST_WITHOUT_MASTER
  outage_peers[self] = 0;
#endif
  skip
}

inline start_election() {
  adopt_term(self, term[self] + 1);
  become(self, CANDIDATE);
  has_voted[self] = true;
  supporters[self] = BIT(self)
}

inline grant_vote(peer) {
  adopt_term(self, term[peer]);
  if
  :: !has_voted[self] && LAST_TERM(log[peer]) >= LAST_TERM(log[self]) ->
     has_voted[self] = true;
     learn_restarts(peer, known_restarts[self]);
     supporters[peer] = supporters[peer] | BIT(self)
  :: else
  fi
}

inline open_term() {
  note_master();
  assert(!HAS(master_terms, term[self]));
  master_terms = master_terms | BIT(term[self]);
  if
  :: HAS(dropping_terms, term[self]) && HAS(log[self], REFUSED_TERM) ->
     log[self] = BEFORE(log[self], REFUSED_TERM)
  :: else
  fi;
  for (counter : 1 .. term[self] - 1) {
    assert(CONTAINS(log[self], committed[counter]))
  }
  log[self] = log[self] | BIT(term[self]);
  become(self, MASTER)
}

/* Takes the master's log up to last_term, truncating only on a conflict. */
inline receive_batches(peer, last_term) {
  note_master();
  adopt_term(self, term[peer]);
  if
  :: role[self] == CANDIDATE -> become(self, FOLLOWER)
  :: else
  fi;
  if
  :: !CONTAINS(log[self], BEFORE(log[peer], last_term + 1)) -> log[self] = BEFORE(log[peer], last_term + 1)
  :: else
  fi
}

inline vote(peer) {
  may_have_voted[self] = REFUSED_TERM != 0 && term[self] >= REFUSED_TERM;
  learn_restarts(peer, known_restarts[self]);
  supporters[peer] = supporters[peer] | BIT(self)
}

inline commit() {
  become(self, MASTER);
  has_committed[self] = true;
  committed[term[self]] = log[self];
  holders = bad_disks;
  for (counter : 0 .. VOTER_COUNT - 1) {
    holders = holders | (CONTAINS(log[counter], log[self]) -> BIT(counter) : 0)
  }
  assert(IS_QUORUM(holders));
  for (counter : 1 .. MAX_TERM) {
    assert(CONTAINS(log[self], committed[counter]) || CONTAINS(committed[counter], log[self]))
  }
}

inline resign_to_drop() {
  for (counter : 1 .. term[self]) {
    assert(!HAS(committed[counter], REFUSED_TERM))
  }
  dropping_terms = dropping_terms | BIT(term[self] + 1);
  become(self, FOLLOWER)
}

inline restart() {
  restarted = restarted | BIT(self);
  known_restarts[self] = known_restarts[self] | BIT(self);
  become(self, RECOVERING);
  may_have_voted[self] = false
}

inline note_fault() {
  faulted = faulted | BIT(self);
  in_outage = in_outage | (IS_QUORUM(faulted) -> faulted : 0)
}

inline install_snapshot() {
#ifdef BUG_RECOVER_AFTER_SNAPSHOT
  restart()
#else
  become(self, FOLLOWER)
#endif
}

inline roll_back() {
  bad_disks = bad_disks | BIT(self);
  known_restarts[self] = 0;
  has_voted[self] = false;
  do
  :: term[self] > LAST_TERM(log[self]) -> term[self]--
  :: log[self] != 0 -> log[self] = BEFORE(log[self], LAST_TERM(log[self]))
  :: break
  od
}

#ifdef BUG_TRUST_OWN_SITE
#define IS_TRUSTED(peer) HAS(SITE_OF(self), peer)
#else
#define IS_TRUSTED(peer) false
#endif

/* Asks the peer, and catches up with it. */
inline hear_from_peer(peer) {
  learn_restarts(peer, BIT(self));
  learn_restarts(self, known_restarts[peer]);
  adopt_term(self, term[peer]);
  if
  :: LAST_TERM(log[peer]) > LAST_TERM(log[self]) -> log[self] = log[peer]
  :: else
  fi;
  if
  :: role[peer] == RECOVERING && !IS_TRUSTED(peer) ->
     supporters[self] = supporters[self] & ~BIT(peer);
     unconfirmed[self] = unconfirmed[self] | BIT(peer)
  :: else ->
     supporters[self] = supporters[self] | BIT(peer);
     unconfirmed[self] = unconfirmed[self] & ~BIT(peer)
  fi
}

/* Recovery::can_restore_own_state. One unconfirmed disk may be bad together with this node's. */
#define HIDES_BAD_DISK ((unconfirmed[self] & (VOTER_COUNT > 4 -> 255 : SITE_OF(self))) != 0)
#define CAN_RESTORE (2 * (COUNT(supporters[self] | unconfirmed[self]) - HIDES_BAD_DISK) >= VOTER_COUNT)
/* Recovery::covers_any_bad_site. */
#define COVERS(site) IS_BLOCKING(supporters[self] | ((unconfirmed[self] | BIT(self)) & ~SITE_OF(site * SITE_SIZE)))
#define HAS_ENOUGH_REPLIES (CAN_RESTORE && COVERS(0) && COVERS(1) && COVERS(2))

/* Recovery::has_all_lost_power. The replies that count are those of the voters that are reachable now. */
#define IN_SAME_OUTAGE(node) \
  ((role[(node) % VOTER_COUNT] == RECOVERING || HAS(outage_peers[(node) % VOTER_COUNT], self)) << (node))
#define SAME_OUTAGE (IN_SAME_OUTAGE(0) | IN_SAME_OUTAGE(1) | IN_SAME_OUTAGE(2) | IN_SAME_OUTAGE(3) | \
                     IN_SAME_OUTAGE(4) | IN_SAME_OUTAGE(5))
#define REPLIED (supporters[self] | unconfirmed[self] | BIT(self))
#define MAY_TRUST_DISKS (IS_QUORUM(REPLIED) && (REPLIED & ~SAME_OUTAGE) == 0)
/* The fault model, in terms of the faults alone: a rollback in a quorum's outage is two lost sites. */
#define EXCEEDS_FAULT_MODEL (HAS(in_outage, self) && bad_disks != 0)

inline complete_recovery() {
  for (counter : 1 .. MAX_TERM) {
    /* Later commits may have left this node out. */
    assert(!HAS(committed_at_restart, counter) || CONTAINS(log[self], committed[counter]))
  }
  committed_at_restart = 0;
  bad_disks = bad_disks & ~BIT(self);
  faulted = faulted & ~BIT(self);
  in_outage = in_outage & ~BIT(self);
#ifdef BUG_TRUST_WITHOUT_MASTER
  outage_peers[self] = 255;
#endif
  become(self, FOLLOWER);
#ifndef BUG_VOTE_IN_RECOVERY_TERM
  has_voted[self] = true;
#endif
  may_have_voted[self] = REFUSED_TERM != 0 && LAST_TERM(log[self]) >= REFUSED_TERM
}

inline note_commits_at_restart() {
  for (counter : 1 .. MAX_TERM) {
    committed_at_restart = committed_at_restart | (committed[counter] != 0 -> BIT(counter) : 0)
  }
}

/* Master::is_active. Of the nodes that the master reaches, those outside the quorum answer but cannot vote. */
#define ABLE_FOLLOWERS (linked & healthy | BIT(self))
#ifdef BUG_COUNT_ANY_ANSWER
#define KEEPS_MASTERSHIP IS_QUORUM(linked | BIT(self))
#else
#define KEEPS_MASTERSHIP IS_QUORUM(ABLE_FOLLOWERS)
#endif

/* The nodes that hear a master grant no pre-vote. So it must commit, resign, or leave a quorum alone. */
inline check_master_blocks_no_quorum() {
  for (linked : 0 .. BIT(VOTER_COUNT) - 1) {
    assert(!KEEPS_MASTERSHIP || IS_QUORUM(ABLE_FOLLOWERS) || IS_QUORUM(healthy & ~linked))
  }
}

inline check_quorum_suffices_for_recovery() {
  become(self, RECOVERING);
  for (linked : 0 .. VOTER_COUNT - 1) {
    if
    :: linked != self && HAS(healthy, linked) -> hear_from_peer(linked)
    :: else
    fi
  }
  assert(HAS_ENOUGH_REPLIES || MAY_TRUST_DISKS)
}

inline check_progress() {
  for (healthy : 0 .. BIT(VOTER_COUNT) - 1) {
    if
    :: IS_QUORUM(healthy) && (healthy & faulted) == 0 ->
       if
       :: role[self] == MASTER && !HAS(healthy, self) -> check_master_blocks_no_quorum()
       :: role[self] == RECOVERING && HAS(healthy, self) -> check_quorum_suffices_for_recovery()
       :: else
       fi
    :: else
    fi
  }
}

#define IS_LED_BY_PEER (role[peer] == MASTER && term[self] <= term[peer])
#define IS_COUNTED_BY_PEER (role[peer] == MASTER && term[self] == term[peer] && role[self] != RECOVERING)
#ifdef BUG_DROP_VOTED_BATCH
#define MAY_TESTIFY true
#else
#define MAY_TESTIFY (!may_have_voted[self])
#endif

/* The steps that `self` takes with one peer. A master is also its own peer. */
inline interact(peer) {
  if
  :: d_step { peer != self && role[peer] == CANDIDATE && term[self] <= term[peer] && role[self] != RECOVERING ->
              grant_vote(peer) }
  :: d_step { peer != self && IS_LED_BY_PEER -> receive_batches(peer, term[peer]) }
  :: d_step { peer != self && IS_LED_BY_PEER && term[peer] > 1 -> receive_batches(peer, term[peer] - 1) }
  :: d_step { peer != self && IS_LED_BY_PEER && term[peer] > 2 -> receive_batches(peer, term[peer] - 2) }
  :: d_step { IS_COUNTED_BY_PEER && log[self] == log[peer] && !has_committed[peer] -> vote(peer) }
  :: d_step { IS_COUNTED_BY_PEER && HAS(log[self] & log[peer], REFUSED_TERM) && !has_committed[peer] &&
              REFUSED_TERM < term[peer] && term[peer] < MAX_TERM &&
              MAY_TESTIFY -> refusers[peer] = refusers[peer] | BIT(self) }
  :: d_step { peer != self && role[self] == RECOVERING -> hear_from_peer(peer) }
  fi
}

proctype Node(byte self) {
  byte committed_at_restart; /* A set of terms. */

  do
  :: interact(0)
  :: interact(1)
  :: interact(2)
#if VOTER_COUNT > 3
  :: interact(3)
#endif
#if VOTER_COUNT > 4
  :: interact(4)
  :: interact(5)
#endif
  :: d_step { HAS(CANDIDATES, self) && role[self] != RECOVERING && term[self] < MAX_TERM -> start_election() }
  :: d_step { role[self] == CANDIDATE && IS_QUORUM(supporters[self]) -> open_term(); skip }
  :: d_step { role[self] == MASTER && !has_committed[self] && IS_QUORUM(supporters[self]) -> commit(); skip }
  :: d_step { role[self] == MASTER && !has_committed[self] && term[self] < MAX_TERM &&
              (REFUSED_TERM == term[self] || IS_BLOCKING(refusers[self])) -> resign_to_drop() }
  :: atomic { HAS(RESTARTING_NODES & ~restarted, self) && COUNT(restarted) < MAX_RESTART_COUNT ->
              if
              :: HAS(SITE_OF(0), self) -> roll_back()
              :: true
              fi;
              d_step { note_commits_at_restart(); restart(); note_fault() } }
  :: d_step { role[self] == RECOVERING && HAS_ENOUGH_REPLIES -> complete_recovery() }
  :: d_step { role[self] == RECOVERING && !HAS_ENOUGH_REPLIES && MAY_TRUST_DISKS && !EXCEEDS_FAULT_MODEL ->
              outage_peers[self] = unconfirmed[self]; complete_recovery() }
  :: d_step { HAS(RESTARTING_NODES & ~restarted, self) && COUNT(restarted) < MAX_RESTART_COUNT &&
              role[self] != MASTER -> install_snapshot() }
#ifdef CHECK_PROGRESS
  :: d_step { check_progress(); skip }
#endif
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. VOTER_COUNT - 1) {
      run Node(node)
    }
  }
}
