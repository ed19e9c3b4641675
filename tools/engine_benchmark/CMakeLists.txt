add_executable(engine_benchmark EXCLUDE_FROM_ALL main.cc ../bench/receipt.cc ../bench/schema.cc ../bench/traffic.cc)
target_link_libraries(engine_benchmark PRIVATE jemalloc quorate_execution)
set_target_properties(engine_benchmark PROPERTIES OPTIMIZES_AT_LINK_TIME ON)
