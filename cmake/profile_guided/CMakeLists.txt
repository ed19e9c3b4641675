# Compiles the sources that every command runs two more times: with counters, for a run of engine_benchmark, and then
# by those counts, with link-time optimization. A program that links profile_guided_objects uses them in place of the
# same objects in the modules' archives. See journal/profile-guided-optimization.md.

set(hot_sources
  dialect/functions/text dialect/syntax/tokenizer dialect/types/call_argument dialect/types/conversion dialect/user
  execution/attempt execution/crash_guard execution/entry execution/record_state execution/recorded_inputs
  execution/replica execution/work_group execution/worker_pool
  execution/master/master execution/master/master_attempts execution/master/master_groups execution/master/sequencer
  execution/replay/replay_work execution/replay/replayer
  execution/scheduler/command_queue execution/scheduler/job_throttle execution/scheduler/long_task_limit
  execution/scheduler/reservations execution/scheduler/task_scheduler
  sql/compiled_statement sql/executor sql/hasher sql/plain_arguments sql/plan_cache sql/privilege_check sql/procedure
  sql/record_overlay sql/row_observer sql/sequence_functions sql/session sql/session_streams sql/sql_functions
  sql/statement_runner sql/statement_seeks sql/statement_statistics sql/transaction_context
  sql/direct/btree_cursor sql/direct/btree_cursor_writes sql/direct/btree_page sql/direct/btree_path
  sql/direct/descent_group sql/direct/direct_statement sql/direct/fallback sql/direct/interpreter
  sql/direct/interpreter_calls sql/direct/interpreter_rows sql/direct/key_order sql/direct/overflow_chain
  sql/direct/record
  sql/jobs/job_record sql/jobs/jobs sql/request_ids/request_record sql/request_ids/retry_guard sql/schema/schema_cache
  sql/writes/change_tracker sql/writes/constraint_timing
  sqlite/connection sqlite/inputs sqlite/memory_budget sqlite/sqlite_page_cache sqlite/sqlite_value
  sqlite/temporary_file sqlite/vfs
  storage/pages/page storage/pages/page_allocator storage/pages/page_cache storage/pages/page_format
  storage/pages/page_store storage/pages/page_transaction storage/pages/snapshot storage/pages/statement_pages
  storage/pages/version_collector
  storage/records/record_store storage/records/write_buffer storage/records/write_segment
  storage/records/requests/request_filter storage/records/requests/request_store)

set(profile_directory ${CMAKE_CURRENT_BINARY_DIR}/profile)
foreach(name IN LISTS hot_sources)
  list(APPEND sources ${CMAKE_SOURCE_DIR}/src/${name}.cc)
  # GCC derives the names of the counters and of their file from the object's path, unless it is given one.
  set_source_files_properties(${CMAKE_SOURCE_DIR}/src/${name}.cc PROPERTIES
                              COMPILE_OPTIONS "-dumpbase;${profile_directory}/${name}")
endforeach()

set(CMAKE_CXX_COMPILER_LAUNCHER "")  # ccache supports no -dumpbase.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)  # Clang's tools refuse these options, and have the modules' commands.
add_compile_options($<TARGET_PROPERTY:quorate_dialect,COMPILE_OPTIONS> -fno-plt)
link_libraries(quorate_execution)

add_executable(profile_trainer EXCLUDE_FROM_ALL ${sources})
target_compile_options(profile_trainer PRIVATE -fprofile-generate -g0)
target_link_options(profile_trainer PRIVATE -fprofile-generate)
target_link_libraries(profile_trainer PRIVATE engine_benchmark_objects)

add_custom_command(
  OUTPUT ${profile_directory}/complete
  COMMAND ${CMAKE_COMMAND} -DTRAINER=$<TARGET_FILE:profile_trainer> -DPROFILE_DIRECTORY=${profile_directory}
          -P ${CMAKE_CURRENT_SOURCE_DIR}/record_profile.cmake
  DEPENDS profile_trainer record_profile.cmake
  COMMENT "Recording a profile of the execution of commands")
add_custom_target(profile DEPENDS ${profile_directory}/complete)

# An object is compiled again only if its own source changes, and then with a new profile.
add_library(profile_guided_objects OBJECT EXCLUDE_FROM_ALL ${sources})
add_dependencies(profile_guided_objects profile)
# Threads lose some counts, and code that the training never ran must not be optimized for size. Without the last
# option, short copies would become `rep movsq`.
set(profile_options -fprofile-use -fprofile-correction -fprofile-partial-training -mstringop-strategy=libcall)
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(POP_BACK profile_options)
endif()
target_compile_options(profile_guided_objects PRIVATE ${profile_options} -flto)
# The modules compile the same code with all warnings. After inlining at link time, GCC 12 reports false ones.
target_link_options(profile_guided_objects INTERFACE ${profile_options} -flto=auto -fuse-ld=bfd -w)

# Parsing these headers is three quarters of a compilation.
foreach(target profile_trainer profile_guided_objects)
  target_precompile_headers(${target} PRIVATE ${CMAKE_SOURCE_DIR}/src/sql/transaction_context.h)
endforeach()
