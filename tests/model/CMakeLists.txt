# Each test is one exhaustive search, in seconds. journal/consensus-testing.md has larger ones.
function(add_model_test name expectation)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${expectation} ${ARGN})
endfunction()

set(two_by_two SITE_COUNT=2 SITE_SIZE=2 MAX_TERM=1)
set(refusal REFUSED_TERM=1 MAX_RESTART_COUNT=0)
set(six_voters CHECK_PROGRESS SITE_SIZE=2 MAX_TERM=1 CANDIDATES=1 MAX_RESTART_COUNT=0)
set(three_voters CHECK_PROGRESS MAX_TERM=1)

add_model_test(restarts holds MAX_TERM=2 REFUSED_TERM=1)
add_model_test(site_rollback holds ${two_by_two})
add_model_test(dropped_batch holds ${refusal})
add_model_test(progress_after_restarts holds ${three_voters})
add_model_test(progress_beside_a_master holds ${six_voters})

add_model_test(catches_old_votes fails ${two_by_two} BUG_KEEP_OLD_VOTES)
add_model_test(catches_trust_in_own_site fails ${two_by_two} BUG_TRUST_OWN_SITE)
add_model_test(catches_vote_in_recovery_term fails MAX_TERM=1 BUG_VOTE_IN_RECOVERY_TERM)
add_model_test(catches_drop_of_voted_batch fails ${refusal} BUG_DROP_VOTED_BATCH)
add_model_test(catches_trust_without_master fails MAX_TERM=1 BUG_TRUST_WITHOUT_MASTER)
add_model_test(catches_recovery_after_snapshot fails ${three_voters} BUG_RECOVER_AFTER_SNAPSHOT)
add_model_test(catches_counting_any_answer fails ${six_voters} BUG_COUNT_ANY_ANSWER)
