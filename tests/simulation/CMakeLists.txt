add_module(simulation DEPENDS quorate_consensus quorate_storage quorate_testing)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE quorate_simulation)
if(NOT QUORATE_SANITIZERS)  # Halves the time of a seed.
  target_link_libraries(simulate PRIVATE jemalloc)
endif()
