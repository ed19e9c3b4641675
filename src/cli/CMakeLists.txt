find_package(PostgreSQL REQUIRED)
add_module(cli DEPENDS quorate_backup quorate_bench quorate_dev quorate_http quorate_node quorate_pgwire PostgreSQL::PostgreSQL)

add_executable(quorate main.cc)
target_compile_definitions(quorate_cli PUBLIC QUORATE_VERSION="${PROJECT_VERSION}")
if(NOT QUORATE_SANITIZERS)
  # It replaces malloc and operator new only if it is linked first.
  target_link_libraries(quorate PRIVATE jemalloc)
endif()
target_link_libraries(quorate PRIVATE quorate_cli $<TARGET_NAME_IF_EXISTS:sqlite3_uninstrumented>
                                      $<TARGET_NAME_IF_EXISTS:profile_guided_objects>)
