add_module(pgwire DEPENDS quorate_node OpenSSL::SSL icuuc)
add_executable(session_benchmark EXCLUDE_FROM_ALL session/session_benchmark.cc)
target_link_libraries(session_benchmark PRIVATE quorate_pgwire jemalloc)
