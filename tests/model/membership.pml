/*
 * Changes of membership, with elections, commits and the recovery of a disk from an earlier membership.
 *
 * Abstractions:
 * - Every entry is a membership record: the first of a term, or a change that adds or removes one voter.
 *   Giving or taking a member's vote is such a change.
 *   Learners count toward nothing, so a voter is added in one step, whatever its log.
 * - An election, a commit and a recovery each take one step. consensus.pml covers the delays within them.
 * - Each node is a site. One disk is replaced, once: by an empty one, or by an undetectable old copy.
 * - The cluster file of a copy lists the current voters. That of an empty disk may be out of date.
 *
 * Each BUG_ macro removes one safeguard, and must make the check fail.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 3 /* At most 4. */
#endif
#ifndef FOUNDERS
#define FOUNDERS 1 /* A set of nodes. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 5
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1 /* 0 or 1. */
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define IS_BLOCKING(set, voters) (2 * COUNT((set) & (voters)) >= COUNT(voters))

/* An entry is its term times 16, plus its set of voters. Index 0 holds the founders. */
#define ENTRY(node, index) log[(node) * (MAX_LENGTH + 1) + (index)]
#define LAST_TERM(node) (ENTRY(node, length[node]) / 16)
#define VOTERS(node) (ENTRY(node, length[node]) % 16)
#define RECENCY(node) (LAST_TERM(node) * 16 + length[node])
/* Entries of one term and index are equal, and so are their predecessors. */
#define HOLDS_COMMITS(node, count) (length[node] >= (count) && ENTRY(node, count) == committed[count])

mtype = { FOLLOWER, MASTER, RECOVERING }

byte term[NODE_COUNT];
byte length[NODE_COUNT];
byte log[NODE_COUNT * (MAX_LENGTH + 1)];
byte old_voters[NODE_COUNT]; /* Those before the log's last change, until the node knows that it has committed. */
mtype role[NODE_COUNT] = FOLLOWER;

/* Of the recovering node. */
bool is_log_partial;
byte listed_voters;

/* History, for the assertions. */
byte committed[MAX_LENGTH + 1];
byte committed_count;
byte commit_terms[MAX_LENGTH + 1];
byte committed_count_at_fault;
byte master_terms;
byte fault_count;

hidden byte counter;
hidden byte supporters;
hidden byte source;
hidden byte change_index;

#ifdef BUG_IGNORE_OLD_VOTERS
#define IS_QUORUM(set, node) IS_MAJORITY(set, VOTERS(node))
#else
#define IS_QUORUM(set, node) (IS_MAJORITY(set, VOTERS(node)) && IS_MAJORITY(set, old_voters[node]))
#endif

inline find_last_change(node) {
  change_index = 0;
  for (counter : 1 .. length[node]) {
    change_index = (ENTRY(node, counter) % 16 != ENTRY(node, counter - 1) % 16 -> counter : change_index)
  }
}

/* A change carries a commit index that covers the change before it. */
inline copy_log(node, count) {
  for (counter : 0 .. MAX_LENGTH) {
    ENTRY(self, counter) = (counter <= count -> ENTRY(node, counter) : 0)
  }
  length[self] = count;
  find_last_change(self);
  old_voters[self] = ENTRY(self, (change_index > 0 -> change_index - 1 : 0)) % 16
}

inline append_entry(voters) {
  length[self]++;
  ENTRY(self, length[self]) = term[self] * 16 + (voters)
}

inline adopt_term(node, new_term) {
  role[node] = (role[node] == MASTER && new_term > term[node] -> FOLLOWER : role[node]);
  term[node] = (new_term > term[node] -> new_term : term[node])
}

inline run_election(peers) {
  supporters = BIT(self);
  for (counter : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(peers, counter) && role[counter] != RECOVERING && term[counter] <= term[self] &&
       RECENCY(counter) <= RECENCY(self) -> supporters = supporters | BIT(counter)
    :: else
    fi
  }
  if
  :: IS_QUORUM(supporters, self) ->
     term[self]++;
     for (counter : 0 .. NODE_COUNT - 1) {
       if
       :: HAS(supporters, counter) -> adopt_term(counter, term[self])
       :: else
       fi
     }
     assert(!HAS(master_terms, term[self]));
     master_terms = master_terms | BIT(term[self]);
     for (counter : 1 .. committed_count) {
       assert(commit_terms[counter] > term[self] || HOLDS_COMMITS(self, counter))
     }
     role[self] = MASTER;
     supporters = VOTERS(self);
     append_entry(supporters)
  :: else
  fi
}

inline commit_log() {
  supporters = 0;
  for (counter : 0 .. NODE_COUNT - 1) {
    if
    :: role[counter] != RECOVERING && term[counter] == term[self] && RECENCY(counter) == RECENCY(self) ->
       supporters = supporters | BIT(counter)
    :: else
    fi
  }
  if
  :: IS_QUORUM(supporters, self) ->
     for (counter : 1 .. length[self]) {
       assert(counter > committed_count || committed[counter] == ENTRY(self, counter));
       commit_terms[counter] = (counter > committed_count -> term[self] : commit_terms[counter]);
       committed[counter] = ENTRY(self, counter)
     }
     committed_count = (length[self] > committed_count -> length[self] : committed_count);
     old_voters[self] = VOTERS(self)
  :: else
  fi
}

inline learn_commit() {
  find_last_change(self);
  if
  :: change_index <= committed_count && HOLDS_COMMITS(self, change_index) -> old_voters[self] = VOTERS(self)
  :: else
  fi
}

/* Master::can_change_membership. */
#define MAY_CHANGE (old_voters[self] == VOTERS(self) && committed[committed_count] / 16 == term[self])

inline toggle_voter(node) {
  old_voters[self] = VOTERS(self);
  append_entry(old_voters[self] ^ BIT(node))
}

#ifdef BUG_COUNT_PARTIAL_LOG
#define HAS_DATA (!is_log_partial || length[self] > 0)
#else
#define HAS_DATA (!is_log_partial)
#endif
/* RecoveryRules::is_confirmed_by_peers, or has_all_replies. */
#define SUFFICE(peers, voters) \
  (IS_BLOCKING(peers, voters) || (((voters) & ~(peers) & ~BIT(self)) == 0 && HAS_DATA))
/* RecoveryRules::may_have_grown, and list_unresponsive_configured_voters. */
#ifdef BUG_IGNORE_CLUSTER_FILE
#define MUST_WAIT_FOR_WITNESSES(peers) false
#else
#define MUST_WAIT_FOR_WITNESSES(peers) \
  ((VOTERS(source) == BIT(self) || old_voters[source] == BIT(self)) && \
   (listed_voters & ~(peers) & ~BIT(self)) != 0)
#endif

inline try_recovery(peers) {
  source = self;
  for (counter : 0 .. NODE_COUNT - 1) {
    source = (HAS(peers, counter) && RECENCY(counter) > RECENCY(source) -> counter : source)
  }
  if
  :: HAS(VOTERS(source) | old_voters[source], self) && !MUST_WAIT_FOR_WITNESSES(peers) &&
     SUFFICE(peers, VOTERS(source)) && SUFFICE(peers, old_voters[source]) ->
     for (counter : 0 .. NODE_COUNT - 1) {
       if
       :: HAS(peers, counter) -> adopt_term(self, term[counter])
       :: else
       fi
     }
     copy_log(source, length[source]);
     assert(HOLDS_COMMITS(self, committed_count_at_fault));
     role[self] = FOLLOWER;
     is_log_partial = false;
     listed_voters = 0;
     committed_count_at_fault = 0
  :: else
  fi
}

inline replace_disk(count, is_empty) {
  fault_count++;
  copy_log(self, count);
  term[self] = LAST_TERM(self);
  role[self] = RECOVERING;
  is_log_partial = is_empty;
  listed_voters = (is_empty -> FOUNDERS : committed[committed_count] % 16);
  committed_count_at_fault = committed_count
}

/* The fault model lets no sole voter lose its disk, nor a node become one while its disk is bad. */
#define MAY_LOSE_DISK (fault_count < MAX_FAULT_COUNT && committed_count > 0 && committed[committed_count] % 16 != BIT(self))
#define IS_LED_BY(peer) (peer != self && role[peer] == MASTER && term[self] <= term[peer])
#define LACKS(peer, count) ((count) <= length[peer] && ((count) > length[self] || ENTRY(self, count) != ENTRY(peer, count)))

proctype Node(byte self) {
  byte peer;
  byte choice;

  do
  :: atomic {
       select (choice : 0 .. BIT(NODE_COUNT) - 1);
       d_step {
         if
         :: role[self] == RECOVERING -> choice = choice & ~BIT(self); try_recovery(choice)
         :: role[self] != RECOVERING && HAS(VOTERS(self) | old_voters[self], self) && term[self] < MAX_TERM &&
            length[self] < MAX_LENGTH -> run_election(choice)
         :: else
         fi;
         choice = 0
       }
     }
  :: atomic {
       select (peer : 0 .. NODE_COUNT - 1);
       select (choice : 0 .. MAX_LENGTH);
       d_step {
         if
         :: IS_LED_BY(peer) && choice == 0 -> adopt_term(self, term[peer])
         :: IS_LED_BY(peer) && LACKS(peer, choice) -> adopt_term(self, term[peer]); copy_log(peer, choice)
         :: peer == self && choice < NODE_COUNT && role[self] == MASTER && length[self] < MAX_LENGTH &&
            VOTERS(self) != BIT(choice) && MAY_CHANGE -> toggle_voter(choice)
         :: else
         fi;
         peer = 0;
         choice = 0
       }
     }
  :: d_step { role[self] == MASTER -> commit_log(); skip }
  :: d_step { learn_commit(); skip }
  :: d_step { MAY_LOSE_DISK -> replace_disk(0, true); skip }
  :: atomic { MAY_LOSE_DISK -> select (choice : 0 .. length[self]); d_step { replace_disk(choice, false); choice = 0 } }
  od
}

init {
  byte node;
  atomic {
    committed[0] = FOUNDERS;
    for (node : 0 .. NODE_COUNT - 1) {
      ENTRY(node, 0) = FOUNDERS;
      old_voters[node] = FOUNDERS;
      run Node(node)
    }
  }
}
