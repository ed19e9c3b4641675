/*
 * Histories that fork when nodes resume from old copies of disks, by an operator's trust, or by a forced quorum.
 * No node may replace its commits, and no node may be accused of commits that it does not have.
 *
 * Abstractions:
 * - A node holds only commits. An entry is its term, and whether it is a resumption.
 * - A fork begins with a resumption by any one node, which covers all three causes. Its term is any unused one
 *   above the node's last, as after a random skip. consensus.pml shows that nothing else forks.
 * - Every log is trimmed, so a node knows only its last entry and its list of resumptions.
 * - Any node may be rolled back to any prefix, or install a snapshot from any peer that is not in conflict.
 *
 * Each BUG_ macro removes one safeguard, and must make the check fail.
 */
#define NODE_COUNT 3
#ifndef MAX_TERM
#define MAX_TERM 4
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 4 /* At most 7. */
#endif

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define TERM(node, index) terms[(node) * (MAX_LENGTH + 1) + (index)]
#define LAST_TERM(node) TERM(node, length[node])

byte length[NODE_COUNT];
byte terms[NODE_COUNT * (MAX_LENGTH + 1)]; /* Index 0 has term 1. */
byte resumptions[NODE_COUNT];              /* The indexes that the node's list has. */
byte term_ends[MAX_TERM + 1];              /* The last index of each term, or 0 if it is unused. */

hidden byte counter;
hidden byte has_diverged;
hidden byte is_conflict_proven;

/* are_incompatible. */
#define ARE_INCOMPATIBLE(index, term, other_index, other_term) \
  (((index) >= (other_index) && (term) < (other_term)) || ((index) <= (other_index) && (term) > (other_term)))
#define LACKS(node, owner, index) (!HAS(resumptions[node], index) || TERM(node, index) != TERM(owner, index))
/* has_bypassed. */
#ifdef BUG_COMPARE_TERMS_ONLY
#define HAS_BYPASSED(node, owner, index) ARE_INCOMPATIBLE(length[node], LAST_TERM(node), index, TERM(owner, index))
#else
#define HAS_BYPASSED(node, owner, index) \
  (length[node] >= (index) || ARE_INCOMPATIBLE(length[node], LAST_TERM(node), (index) - 1, TERM(owner, (index) - 1)))
#endif
#define CONTRADICTS(node, owner, index) \
  (HAS(resumptions[owner], index) && LACKS(node, owner, index) && HAS_BYPASSED(node, owner, index))

/* have_diverged, and the truth. */
inline compare_with(peer) {
  has_diverged = false;
  is_conflict_proven = ARE_INCOMPATIBLE(length[self], LAST_TERM(self), length[peer], LAST_TERM(peer));
  for (counter : 1 .. MAX_LENGTH) {
    has_diverged = has_diverged ||
                   (counter <= length[self] && counter <= length[peer] && TERM(self, counter) != TERM(peer, counter));
    is_conflict_proven = is_conflict_proven || CONTRADICTS(self, peer, counter) || CONTRADICTS(peer, self, counter)
  }
}

inline copy_prefix(node, count) {
  for (counter : 1 .. MAX_LENGTH) {
    TERM(self, counter) = (counter <= count -> TERM(node, counter) : 0)
  }
  resumptions[self] = resumptions[node] & (BIT(count + 1) - 1);
  length[self] = count
}

inline try_snapshot(peer) {
  compare_with(peer);
#ifdef BUG_SNAPSHOT_WITHOUT_RESUMPTIONS
  is_conflict_proven = is_conflict_proven && has_diverged; /* Only the loss of commits counts here. */
#endif
  assert(is_conflict_proven == has_diverged);
  if
  :: !is_conflict_proven && length[peer] > length[self] ->
     copy_prefix(peer, length[peer]);
#ifdef BUG_SNAPSHOT_WITHOUT_RESUMPTIONS
     resumptions[self] = 0
#endif
  :: else
  fi
}

inline append_entry(new_term) {
  length[self]++;
  LAST_TERM(self) = new_term;
  term_ends[new_term] = length[self]
}

proctype Node(byte self) {
  byte choice;

  do
  :: d_step { length[self] < MAX_LENGTH && term_ends[LAST_TERM(self)] == length[self] ->
              choice = LAST_TERM(self); append_entry(choice); choice = 0 }
  :: atomic {
       select (choice : 2 .. MAX_TERM);
       d_step {
         if
         :: length[self] < MAX_LENGTH && choice > LAST_TERM(self) && term_ends[choice] == 0 ->
            append_entry(choice);
            resumptions[self] = resumptions[self] | BIT(length[self])
         :: else
         fi;
         choice = 0
       }
     }
  :: atomic { select (choice : 0 .. length[self]); d_step { copy_prefix(self, choice); choice = 0 } }
  :: atomic { select (choice : 0 .. NODE_COUNT - 1); d_step { try_snapshot(choice); choice = 0 } }
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      TERM(node, 0) = 1;
      run Node(node)
    }
  }
}
