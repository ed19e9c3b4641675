add_module(sql DEPENDS quorate_sqlite absl::node_hash_map)

add_executable(executor_benchmark EXCLUDE_FROM_ALL executor_benchmark.cc)
target_link_libraries(executor_benchmark PRIVATE quorate_sql quorate_testing jemalloc)

# Without its thread cache, glibc often returns a larger chunk than was asked for. No result may depend on that.
add_test(NAME sql_heap_history COMMAND sql_test --gtest_filter=*SeededLogReplays* --gtest_repeat=3)
set_tests_properties(sql_heap_history PROPERTIES ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.tcache_count=0)
