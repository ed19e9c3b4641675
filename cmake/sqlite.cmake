# Builds SQLite from the amalgamation that scripts/fetch_sqlite.sh wrote, with the corrections in patches/sqlite.
set(QUORATE_SQLITE_DIRECTORY ${CMAKE_SOURCE_DIR}/build/sqlite CACHE PATH "Holds sqlite3.c and sqlite3.h")

set(patched_sqlite ${CMAKE_BINARY_DIR}/sqlite3.c)
file(GLOB sqlite_patches CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/patches/sqlite/*)
add_custom_command(OUTPUT ${patched_sqlite}
  COMMAND ${CMAKE_SOURCE_DIR}/scripts/patch_sqlite.sh ${QUORATE_SQLITE_DIRECTORY} ${CMAKE_SOURCE_DIR}/patches/sqlite
          ${patched_sqlite}
  DEPENDS ${CMAKE_SOURCE_DIR}/scripts/patch_sqlite.sh ${QUORATE_SQLITE_DIRECTORY}/sqlite3.c ${sqlite_patches}
          ${CMAKE_SOURCE_DIR}/patches/sqlite  # Its time changes when a patch is removed.
  VERBATIM)

add_library(sqlite3 STATIC ${patched_sqlite})
set_target_properties(sqlite3 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(sqlite3 SYSTEM PUBLIC ${QUORATE_SQLITE_DIRECTORY})
set(sqlite_options -w -include ${CMAKE_SOURCE_DIR}/src/base/math/libm_replacements.h)
target_compile_options(sqlite3 PRIVATE ${sqlite_options})
target_link_libraries(sqlite3 PRIVATE quorate_base m Threads::Threads)
target_compile_definitions(sqlite3
  PUBLIC SQLITE_ENABLE_PREUPDATE_HOOK
  PRIVATE
    # Results depend on these, so they do not follow SQLite's changing defaults.
    SQLITE_ENABLE_MATH_FUNCTIONS SQLITE_ENABLE_UPDATE_DELETE_LIMIT SQLITE_LIKE_DOESNT_MATCH_BLOBS SQLITE_SOUNDEX
    SQLITE_MAX_FUNCTION_ARG=1000 SQLITE_MAX_PAGE_COUNT=4294967294 SQLITE_MAX_VARIABLE_NUMBER=250000
    # The tools copy a table's 2,000 columns with its rowid. Connection lowers the limit for statements.
    SQLITE_MAX_COLUMN=2001
    # Skipping to the next distinct key loses rows under FILTER, and under NULLS FIRST or LAST.
    SQLITE_DISABLE_SKIPAHEAD_DISTINCT
    # INSERT ... SELECT * would copy raw records, which may lack an added column or violate a NOT VALID check.
    SQLITE_OMIT_XFER_OPT
    # The resolver limits depth. Translation adds levels, and SQLite counts nested subqueries quadratically.
    SQLITE_MAX_EXPR_DEPTH=200000 SQLITE_MAX_PARSER_DEPTH=50000
    # A connection has one thread at a time. Memory statistics would serialize all allocations on one mutex.
    SQLITE_THREADSAFE=2 SQLITE_DEFAULT_MEMSTATUS=0
    # With a custom page cache, all threads would update these statistics without a mutex.
    SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS
    SQLITE_OMIT_DEPRECATED SQLITE_OMIT_LOAD_EXTENSION SQLITE_OMIT_SHARED_CACHE SQLITE_USE_URI
    HAVE_FDATASYNC HAVE_ISNAN HAVE_MALLOC_H HAVE_MALLOC_USABLE_SIZE HAVE_USLEEP)

# ThreadSanitizer slows SQLite so much that the end-to-end tests' statements meet their time limits. So the
# server links this copy without instrumentation. The unit tests keep the instrumented one.
if(QUORATE_SANITIZERS STREQUAL thread)
  add_library(sqlite3_uninstrumented OBJECT ${patched_sqlite})
  target_compile_options(sqlite3_uninstrumented PRIVATE ${sqlite_options} -fno-sanitize=thread)
  target_compile_definitions(sqlite3_uninstrumented PRIVATE $<TARGET_PROPERTY:sqlite3,COMPILE_DEFINITIONS>)
endif()
