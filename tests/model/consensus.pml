/*
 * Election, commit by the master or by a follower, recovery from an old disk or an outage, restarts for
 * snapshots, the dropping of a refused batch, and read indexes.
 *
 * Abstractions:
 * - Each master appends one batch, so a log is a set of terms, held as a bit mask.
 * - A message takes effect in one step. Its delay shows in what the receiver remembers: grants and
 *   recovery replies are counted after their senders have moved on or restarted.
 * - Votes for batches are kept for good, by list of incarnations. Any node, master or not, may count those of
 *   one list at any later time, whichever way they travel.
 * - Any node may time out or refuse a batch at any moment, which covers pre-vote, handover and every clock.
 * - A node restarts at most once, so the incarnations that a node knows are a set of nodes.
 *   The version of a master's list of incarnations is the size of that set.
 * - Site 0 may be rolled back, undetectably. An empty disk is the extreme case.
 * - With WITNESS, a restart may be without a reboot. Only a disk that then agrees with the witness is trusted, and
 *   no outage is outside the fault model. No node moves to another machine.
 * - Progress is checked as a safety property, with CHECK_PROGRESS: from any state, all faults may freeze
 *   around a connected, healthy quorum, and neither recovery nor a master outside it may then block it.
 * - Reads are checked as an invariant, with CHECK_READS: a read may begin in any state, and the nodes that
 *   confirm it later could have confirmed it then. Since votes may travel any way, the read index is the end of
 *   the log. Only the simulation checks the lower Replicator::get_commit_bound.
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
#define MAX_RESTART_COUNT 2 /* At most 4. */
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
#define VERSION_COUNT (MAX_RESTART_COUNT + 1)
#define LIST(list_term, version) (((list_term) - 1) * VERSION_COUNT + (version))
#define OWN_LIST(node) LIST(term[node], COUNT(known_restarts[node]))
#define CONTAINS(log, prefix) (BEFORE(log, LAST_TERM(prefix) + 1) == (prefix))

mtype = { FOLLOWER, CANDIDATE, MASTER, RECOVERING }

/* Durable. */
byte term[VOTER_COUNT];
bool has_voted[VOTER_COUNT];
byte log[VOTER_COUNT];
byte known_restarts[VOTER_COUNT];

/* Volatile. */
mtype role[VOTER_COUNT] = FOLLOWER;
byte supporters[VOTER_COUNT]; /* A candidate's grants, or replies of recovered peers. */
byte unconfirmed[VOTER_COUNT]; /* Replies of peers that were recovering too. */
byte refusers[VOTER_COUNT];   /* Of a master: those that refuse REFUSED_TERM and have never voted for it. */
bool is_refusing[VOTER_COUNT];
byte vote_bound[VOTER_COUNT]; /* No vote of this node was for the batch of a later term. */
bool has_committed[VOTER_COUNT]; /* Of a master. Only BUG_READ_AT_COMMIT_INDEX needs it. */
byte outage_peers[VOTER_COUNT]; /* Of a recovered node: those that may still take it for one that restarted. */
byte witnessed; /* The recovering nodes whose disks agree with their witnesses. */

/* Messages. */
byte dropping_terms; /* The terms whose master must drop the refused batch. */
byte forcing_terms;  /* The terms whose master has forced votes for it. */
byte list_versions[MAX_TERM + 1]; /* The set of versions that the master of each term has sent. */
byte listed_restarts[MAX_TERM * VERSION_COUNT];
byte shared_votes[MAX_TERM * VERSION_COUNT];

/* History, for the assertions. */
byte restarted;
byte faulted;   /* Recovering after a fault, which a restart for a snapshot is not. */
byte in_outage; /* Recovering since a moment at which a quorum was. */
byte bad_disks;
byte misinformed; /* Recovering, and has had a reply from a bad disk. */
byte proposed[MAX_TERM + 1];  /* The log of the master of each term. */
byte committed[MAX_TERM + 1]; /* The same, once any node has taken it for committed. */

hidden byte counter;
hidden byte holders;
hidden byte new_restarts;
hidden byte kept_votes;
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

/* A master sends its list of incarnations, and passes on `votes` under it. */
inline publish_list(node, votes) {
  list_versions[term[node]] = list_versions[term[node]] | BIT(COUNT(known_restarts[node]));
  listed_restarts[OWN_LIST(node)] = known_restarts[node];
  shared_votes[OWN_LIST(node)] = votes
}

/* What earlier incarnations said no longer counts. */
inline learn_restarts(node, restarts) {
  new_restarts = (restarts) & ~known_restarts[node];
  kept_votes = (role[node] == MASTER -> shared_votes[OWN_LIST(node)] : 0);
#ifndef BUG_KEEP_OLD_VOTES
  supporters[node] = supporters[node] & ~new_restarts;
  unconfirmed[node] = unconfirmed[node] & ~new_restarts;
  kept_votes = kept_votes & ~new_restarts;
#endif
#ifndef BUG_KEEP_OLD_REFUSALS
  refusers[node] = refusers[node] & ~new_restarts;
#endif
  known_restarts[node] = known_restarts[node] | new_restarts;
  if
  :: role[node] == MASTER && committed[term[node]] == 0 -> publish_list(node, kept_votes)
  :: else
  fi
}

/* Keeps only as much of the bound as the checks need, which saves states. */
inline set_vote_bound(bound) {
#ifdef CHECK_READS
  vote_bound[self] = bound
#else
  vote_bound[self] = ((bound) >= REFUSED_TERM -> REFUSED_TERM : 0)
#endif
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
  assert(proposed[term[self]] == 0);
  if
  :: HAS(dropping_terms, term[self]) && HAS(log[self], REFUSED_TERM) ->
     log[self] = BEFORE(log[self], REFUSED_TERM)
  :: else
  fi;
  for (counter : 1 .. term[self] - 1) {
    assert(CONTAINS(log[self], committed[counter]))
  }
  log[self] = log[self] | BIT(term[self]);
  proposed[term[self]] = log[self];
  is_refusing[self] = is_refusing[self] && HAS(log[self], REFUSED_TERM);
  become(self, MASTER);
  publish_list(self, 0)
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
  fi;
  is_refusing[self] = is_refusing[self] && HAS(log[self], REFUSED_TERM)
}

#define MAY_VOTE (role[self] != RECOVERING && (!is_refusing[self] || HAS(forcing_terms, term[self])))
#ifdef BUG_SHARE_UNLISTED_VOTE
#define IS_LIST_COMPLETE(version) true
#else
#define IS_LIST_COMPLETE(version) ((known_restarts[self] & ~listed_restarts[LIST(term[self], version)]) == 0)
#endif

/* Votes under every list that this node might hold. The master may be gone. */
inline share_vote() {
  set_vote_bound(term[self]);
  for (counter : 0 .. VERSION_COUNT - 1) {
    if
    :: HAS(list_versions[term[self]], counter) && IS_LIST_COMPLETE(counter) ->
       shared_votes[LIST(term[self], counter)] = shared_votes[LIST(term[self], counter)] | BIT(self)
    :: else
    fi
  }
}

/* A vote that changes no bound only adds behaviours, so casting it at once loses none, and saves states. */
inline share_vote_early() {
#ifndef CHECK_READS
  if
  :: MAY_VOTE && HAS(log[self], term[self]) && vote_bound[self] >= REFUSED_TERM -> share_vote()
  :: else
  fi;
#endif
  skip
}

inline vote(peer) {
  learn_restarts(peer, known_restarts[self]);
  share_vote()
}

#define VOTES(vote_term, version) shared_votes[LIST(vote_term, (version) % VERSION_COUNT)]
#ifdef BUG_MIX_LIST_VERSIONS
#define HAS_SHARED_QUORUM(vote_term) IS_QUORUM(VOTES(vote_term, 0) | VOTES(vote_term, 1) | VOTES(vote_term, 2))
#else
#define HAS_SHARED_QUORUM(vote_term) \
  (IS_QUORUM(VOTES(vote_term, 0)) || IS_QUORUM(VOTES(vote_term, 1)) || IS_QUORUM(VOTES(vote_term, 2)) || \
   IS_QUORUM(VOTES(vote_term, 3)) || IS_QUORUM(VOTES(vote_term, 4)))
#endif

/* Some node takes the batch of commit_term for committed. */
inline commit(commit_term) {
  committed[commit_term] = proposed[commit_term];
#ifdef BUG_READ_AT_COMMIT_INDEX
  has_committed[self] = role[self] == MASTER;
#endif
  list_versions[commit_term] = 0;
  for (counter : LIST(commit_term, 0) .. LIST(commit_term, VERSION_COUNT - 1)) {
    listed_restarts[counter] = 0;
    shared_votes[counter] = 0
  }
  holders = bad_disks;
  for (counter : 0 .. VOTER_COUNT - 1) {
    holders = holders | (CONTAINS(log[counter], proposed[commit_term]) -> BIT(counter) : 0)
  }
  assert(IS_QUORUM(holders));
  for (counter : 1 .. MAX_TERM) {
    assert(CONTAINS(proposed[commit_term], committed[counter]) || counter > commit_term);
    assert(CONTAINS(proposed[counter], proposed[commit_term]) || counter < commit_term || proposed[counter] == 0)
  }
}

#ifdef BUG_DROP_FORCED_BATCH
#define HAS_FORCED_VOTES false
#else
#define HAS_FORCED_VOTES HAS(forcing_terms, term[self])
#endif
#ifdef BUG_DROP_OWN_BATCH
#define MAY_DROP ((REFUSED_TERM == term[self] && committed[term[self]] == 0) || (IS_BLOCKING(refusers[self]) && !HAS_FORCED_VOTES))
#else
#define MAY_DROP (IS_BLOCKING(refusers[self]) && !HAS_FORCED_VOTES)
#endif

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
  is_refusing[self] = false;
  vote_bound[self] = 0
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

#ifdef BUG_WITNESS_OMITS_LOG
#define WITNESS_HAS_LOG true
#else
#define WITNESS_HAS_LOG (log[self] == witness_log)
#endif
#ifdef BUG_WITNESS_OMITS_STATE
#define WITNESS_HAS_STATE true
#else
#define WITNESS_HAS_STATE (DURABLE_STATE == witness_state)
#endif
#define DURABLE_STATE (term[self] + 8 * has_voted[self] + 16 * known_restarts[self])

/* apply_witness. */
inline restart_beside_witness() {
  witness_log = log[self];
  witness_state = DURABLE_STATE;
  if
  :: HAS(SITE_OF(0), self) -> roll_back()
  :: true
  fi;
  if
  :: WITNESS_HAS_LOG && WITNESS_HAS_STATE ->
     witnessed = witnessed | BIT(self);
     bad_disks = bad_disks & ~BIT(self) /* The checks then expect all of its votes on the disk. */
  :: true /* A reboot, or an old disk. */
  fi;
  witness_log = 0;
  witness_state = 0
}

#ifdef BUG_TRUST_OWN_SITE
#define IS_TRUSTED(peer) HAS(SITE_OF(self), peer)
#else
#define IS_TRUSTED(peer) false
#endif

/* Asks the peer, and catches up with it. */
inline hear_from_peer(peer) {
  misinformed = misinformed | (HAS(bad_disks, peer) -> BIT(self) : 0);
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

/* RecoveryRules::can_restore_own_state. One unconfirmed disk may be bad together with this node's. */
#define HIDES_BAD_DISK ((unconfirmed[self] & (VOTER_COUNT > 4 -> 255 : SITE_OF(self))) != 0)
#define CAN_RESTORE (2 * (COUNT(supporters[self] | unconfirmed[self]) - HIDES_BAD_DISK) >= VOTER_COUNT)
/* RecoveryRules::covers_any_bad_site. */
#define COVERS(site) IS_BLOCKING(supporters[self] | ((unconfirmed[self] | BIT(self)) & ~SITE_OF(site * SITE_SIZE)))
#define HAS_ENOUGH_REPLIES (CAN_RESTORE && COVERS(0) && COVERS(1) && COVERS(2))

/* RecoveryRules::have_all_voters_restarted. The replies that count are those of the voters that are reachable now. */
#define IN_SAME_OUTAGE(node) \
  ((role[(node) % VOTER_COUNT] == RECOVERING || HAS(outage_peers[(node) % VOTER_COUNT], self)) << (node))
#define SAME_OUTAGE (IN_SAME_OUTAGE(0) | IN_SAME_OUTAGE(1) | IN_SAME_OUTAGE(2) | IN_SAME_OUTAGE(3) | \
                     IN_SAME_OUTAGE(4) | IN_SAME_OUTAGE(5))
#define REPLIED (supporters[self] | unconfirmed[self] | BIT(self))
#define MAY_TRUST_DISKS (IS_QUORUM(REPLIED) && (REPLIED & ~SAME_OUTAGE) == 0)
/* The fault model, in terms of the faults alone: a node's own rollback in a quorum's outage is two lost sites. */
#define EXCEEDS_FAULT_MODEL HAS(in_outage & bad_disks, self)
#if defined(BUG_TRUST_WITHOUT_WITNESS)
#define MAY_TRUST_OWN_DISK true
#elif defined(WITNESS)
#define MAY_TRUST_OWN_DISK HAS(witnessed, self)
#else
#define MAY_TRUST_OWN_DISK (!EXCEEDS_FAULT_MODEL)
#endif

/* TrustDisk, by an operator who is right about this node's disk. The peers may have kept running. */
#if defined(BUG_TRUST_BAD_DISK)
#define OPERATOR_MAY_TRUST IS_QUORUM(REPLIED)
#elif defined(BUG_TRUST_WITHOUT_QUORUM)
#define OPERATOR_MAY_TRUST (!HAS(bad_disks, self))
#else
#define OPERATOR_MAY_TRUST (IS_QUORUM(REPLIED) && !HAS(bad_disks, self))
#endif

inline check_commits_at_restart() {
  for (counter : 1 .. MAX_TERM) {
    /* Later commits may have left this node out. */
    assert(!HAS(committed_at_restart, counter) || CONTAINS(log[self], committed[counter]))
  }
}

/* Core::can_serve_reads. */
inline start_serving_reads() {
  check_commits_at_restart();
  committed_at_restart = 0
}

/* Context::needs_read_index. Good disks must supply every earlier commit without it. */
inline trust_disks() {
#ifdef BUG_SERVE_ON_TRUST
  start_serving_reads();
#endif
  if
  :: !HAS(misinformed, self) -> check_commits_at_restart()
  :: else
  fi
}

inline complete_recovery() {
  outage_peers[self] = unconfirmed[self];
  bad_disks = bad_disks & ~BIT(self);
  faulted = faulted & ~BIT(self);
  witnessed = witnessed & ~BIT(self);
  misinformed = misinformed & ~BIT(self);
  in_outage = in_outage & ~BIT(self);
#ifdef BUG_TRUST_WITHOUT_MASTER
  outage_peers[self] = 255;
#endif
  become(self, FOLLOWER);
#ifndef BUG_VOTE_IN_RECOVERY_TERM
  has_voted[self] = true;
#endif
#ifndef BUG_FORGET_VOTE_BOUND
  set_vote_bound(LAST_TERM(log[self]))
#endif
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

#ifdef BUG_READ_AT_COMMIT_INDEX
#define READ_INDEX (has_committed[self] -> log[self] : BEFORE(log[self], term[self]))
#else
#define READ_INDEX log[self]
#endif

/* Heartbeats::answer_reads, and Heartbeats::lower_read_indexes. */
inline check_reads() {
  linked = 0;  /* The nodes that would confirm the term. */
  holders = 0; /* Those of them that may have voted for its batch. */
  for (counter : 0 .. VOTER_COUNT - 1) {
    linked = linked | (role[counter] != RECOVERING && term[counter] <= term[self] -> BIT(counter) : 0);
    holders = holders | (vote_bound[counter] >= term[self] -> BIT(counter) : 0)
  }
  for (counter : 1 .. MAX_TERM) {
    assert(!IS_BLOCKING(linked) || CONTAINS(READ_INDEX, committed[counter]))
  }
  assert(!IS_BLOCKING(linked & ~holders) || committed[term[self]] == 0)
}

#define IS_LED_BY_PEER (role[peer] == MASTER && term[self] <= term[peer])
#define IS_COUNTED_BY_PEER (role[peer] == MASTER && term[self] == term[peer] && role[self] != RECOVERING)
/* The nodes that confirm the term of `peer` are blocking, and this node has the log up to the read index. */
#define CONFIRMS(node) \
  (((node) < VOTER_COUNT && role[(node) % VOTER_COUNT] != RECOVERING && term[(node) % VOTER_COUNT] <= term[peer]) << (node))
#define HAS_READ_INDEX (IS_BLOCKING(CONFIRMS(0) | CONFIRMS(1) | CONFIRMS(2) | CONFIRMS(3) | CONFIRMS(4) | CONFIRMS(5)) && \
                        log[self] == log[peer])
#ifdef BUG_DROP_VOTED_BATCH
#define HAS_NEVER_VOTED true
#else
#define HAS_NEVER_VOTED (vote_bound[self] < REFUSED_TERM)
#endif

/* The steps that `self` takes with one peer. A master is also its own peer. */
inline interact(peer) {
  if
  :: d_step { peer != self && role[peer] == CANDIDATE && term[self] <= term[peer] && role[self] != RECOVERING ->
              grant_vote(peer) }
  :: d_step { peer != self && IS_LED_BY_PEER -> receive_batches(peer, term[peer]); share_vote_early() }
  :: d_step { peer != self && IS_LED_BY_PEER && term[peer] > 1 -> receive_batches(peer, term[peer] - 1) }
  :: d_step { peer != self && IS_LED_BY_PEER && term[peer] > 2 -> receive_batches(peer, term[peer] - 2) }
  :: d_step { IS_COUNTED_BY_PEER && MAY_VOTE && log[self] == log[peer] -> vote(peer); skip }
  :: d_step { IS_COUNTED_BY_PEER && HAS(log[self] & log[peer], REFUSED_TERM) &&
              term[peer] < MAX_TERM && HAS_NEVER_VOTED ->
              is_refusing[self] = true;
              learn_restarts(peer, known_restarts[self]);
              refusers[peer] = refusers[peer] | BIT(self) }
  :: d_step { peer != self && role[self] == RECOVERING -> hear_from_peer(peer) }
  :: d_step { committed_at_restart != 0 && IS_COUNTED_BY_PEER && HAS_READ_INDEX -> start_serving_reads() }
  fi
}

proctype Node(byte self) {
  byte committed_at_restart; /* A set of terms. */
#ifdef WITNESS
  byte witness_log;
  short witness_state;
#endif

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
  :: d_step { role[self] == CANDIDATE && IS_QUORUM(supporters[self]) -> open_term(); share_vote_early() }
  :: d_step { MAY_VOTE && HAS(log[self], term[self]) -> share_vote(); skip }
  :: d_step { term[self] > 0 && HAS_SHARED_QUORUM(term[self]) -> commit(term[self]); skip }
  :: d_step { role[self] == MASTER && refusers[self] != 0 -> forcing_terms = forcing_terms | BIT(term[self]) }
  :: d_step { role[self] == MASTER && term[self] < MAX_TERM && MAY_DROP ->
              resign_to_drop() }
  :: atomic { HAS(RESTARTING_NODES & ~restarted, self) && COUNT(restarted) < MAX_RESTART_COUNT ->
#ifdef WITNESS
              restart_beside_witness();
#else
              if
              :: HAS(SITE_OF(0), self) -> roll_back()
              :: true
              fi;
#endif
              d_step { note_commits_at_restart(); restart(); note_fault() } }
  :: d_step { role[self] == RECOVERING && HAS_ENOUGH_REPLIES ->
              start_serving_reads(); complete_recovery(); share_vote_early() }
  :: d_step { role[self] == RECOVERING && !HAS_ENOUGH_REPLIES && MAY_TRUST_DISKS && MAY_TRUST_OWN_DISK ->
              trust_disks(); complete_recovery(); share_vote_early() }
#ifdef OPERATOR_TRUSTS
  :: d_step { role[self] == RECOVERING && OPERATOR_MAY_TRUST -> trust_disks(); complete_recovery(); share_vote_early() }
#endif
  :: d_step { HAS(RESTARTING_NODES & ~restarted, self) && COUNT(restarted) < MAX_RESTART_COUNT &&
              role[self] != MASTER -> install_snapshot() }
#ifdef CHECK_READS
  :: d_step { role[self] == MASTER -> check_reads(); skip }
#endif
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
