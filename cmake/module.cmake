# Builds the *.cc below the current directory as the library quorate_<name>, and the *_test.cc as the
# test program <name>_test. *_fuzzer.cc files are left to the fuzzing build.
function(add_module name)
  cmake_parse_arguments(MODULE "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|_benchmark|/main)\\.cc$")

  add_library(quorate_${name} STATIC ${sources})
  set_target_properties(quorate_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(quorate_${name} PUBLIC ${CMAKE_SOURCE_DIR}/src ${CMAKE_SOURCE_DIR})
  target_link_libraries(quorate_${name} PUBLIC ${MODULE_DEPENDS})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE quorate_${name} ${MODULE_TEST_DEPENDS} quorate_testing GTest::gmock_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
