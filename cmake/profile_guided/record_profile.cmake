# Runs TRAINER, which writes its counters to PROFILE_DIRECTORY.

file(REMOVE_RECURSE ${PROFILE_DIRECTORY})
foreach(workload "--commands;60000" "--commands;20000;--append" "--commands;40000;--shape;mixed")
  execute_process(COMMAND ${TRAINER} --seed 1 --rate 30000 ${workload} OUTPUT_QUIET RESULT_VARIABLE result)
  if(NOT result EQUAL 0)
    list(JOIN workload " " arguments)
    message(FATAL_ERROR "The training run for profile-guided optimization (${TRAINER} ${arguments}) failed: ${result}. "
                        "It needs 1 GiB of memory, and 200 MiB in TMPDIR. To build without it, configure with "
                        "-DQUORATE_LINK_TIME_OPTIMIZATION=OFF.")
  endif()
endforeach()
file(TOUCH ${PROFILE_DIRECTORY}/complete)
