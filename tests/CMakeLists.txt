add_subdirectory(simulation)
add_subdirectory(execution_simulation)
add_subdirectory(model)

# Each src/<module>/**/*_fuzzer.cc is a libFuzzer program for that module. `make fuzz` builds and runs them.
# Other builds only compile them, so that they stay correct.
add_custom_target(fuzzers)
file(GLOB_RECURSE fuzzer_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}
     ${CMAKE_SOURCE_DIR}/src/*_fuzzer.cc ${CMAKE_SOURCE_DIR}/tools/*_fuzzer.cc)
foreach(source ${fuzzer_sources})
  string(REGEX REPLACE "^[^/]+/([^/]+)/.*" "\\1" module ${source})
  cmake_path(GET source STEM stem)
  set(fuzzer ${module}_${stem})
  if(QUORATE_SANITIZERS MATCHES fuzzer)
    add_executable(${fuzzer} ${CMAKE_SOURCE_DIR}/${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${fuzzer} OBJECT ${CMAKE_SOURCE_DIR}/${source})
  endif()
  target_link_libraries(${fuzzer} PRIVATE quorate_${module} quorate_testing)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
