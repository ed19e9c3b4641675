# Each test is one exhaustive search. `restarts` takes 4 GB and a few minutes, and the others a minute at most.
function(add_model_test name expectation)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${expectation} ${ARGN})
endfunction()

set(two_by_two SITE_COUNT=2 SITE_SIZE=2 MAX_TERM=1)
set(refusal REFUSED_TERM=1 MAX_RESTART_COUNT=0)
set(six_voters CHECK_PROGRESS SITE_SIZE=2 MAX_TERM=1 CANDIDATES=1 MAX_RESTART_COUNT=0)
set(three_voters CHECK_PROGRESS MAX_TERM=1)
set(reads CHECK_READS MAX_TERM=2 MAX_RESTART_COUNT=1)

add_model_test(restarts holds MAX_TERM=2 REFUSED_TERM=1)
add_model_test(site_rollback holds ${two_by_two})
add_model_test(dropped_batch holds ${refusal})
add_model_test(read_index holds ${reads})
add_model_test(progress_after_restarts holds ${three_voters})
add_model_test(progress_beside_a_master holds ${six_voters})

# A known issue: see the README.
add_model_test(stale_reply_of_a_bad_disk fails MAX_TERM=1 CHECK_STALE_REPLIES)

add_model_test(catches_old_votes fails ${two_by_two} BUG_KEEP_OLD_VOTES)
add_model_test(catches_trust_in_own_site fails ${two_by_two} BUG_TRUST_OWN_SITE)
add_model_test(catches_vote_in_recovery_term fails MAX_TERM=1 BUG_VOTE_IN_RECOVERY_TERM)
add_model_test(catches_drop_of_voted_batch fails ${refusal} BUG_DROP_VOTED_BATCH)
add_model_test(catches_trust_without_master fails MAX_TERM=1 BUG_TRUST_WITHOUT_MASTER)
add_model_test(catches_recovery_after_snapshot fails ${three_voters} BUG_RECOVER_AFTER_SNAPSHOT)
add_model_test(catches_counting_any_answer fails ${six_voters} BUG_COUNT_ANY_ANSWER)
add_model_test(catches_mixed_list_versions fails ${two_by_two} BUG_MIX_LIST_VERSIONS)
add_model_test(catches_unlisted_shared_vote fails ${two_by_two} BUG_SHARE_UNLISTED_VOTE)
add_model_test(catches_drop_of_own_batch fails ${refusal} BUG_DROP_OWN_BATCH)
add_model_test(catches_drop_of_forced_batch fails ${refusal} BUG_DROP_FORCED_BATCH)
add_model_test(catches_old_refusals fails MAX_TERM=2 REFUSED_TERM=1 BUG_KEEP_OLD_REFUSALS)
add_model_test(catches_read_at_commit_index fails ${reads} BUG_READ_AT_COMMIT_INDEX)
add_model_test(catches_forgotten_vote_bound fails ${reads} BUG_FORGET_VOTE_BOUND)

function(add_membership_test name expectation)
  add_model_test(${name} ${expectation} ${ARGN})
  set_tests_properties(model_${name} PROPERTIES ENVIRONMENT MODEL=membership.pml)
endfunction()

add_membership_test(growth_from_one_voter holds)
add_membership_test(changes_of_three_voters holds FOUNDERS=7 MAX_LENGTH=4 MAX_TERM=2)

add_membership_test(catches_partial_log_as_copy fails BUG_COUNT_PARTIAL_LOG)
add_membership_test(catches_ignored_cluster_file fails BUG_IGNORE_CLUSTER_FILE)
add_membership_test(catches_ignored_old_voters fails BUG_IGNORE_OLD_VOTERS)
