find_package(Boost 1.81 REQUIRED COMPONENTS json)
add_module(dialect DEPENDS quorate_base absl::time Boost::json icuuc re2)
embed_time_zones(${CMAKE_CURRENT_BINARY_DIR}/generated/time_zone_data.inc)
set_source_files_properties(types/time_zone.cc PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR}/generated)
# A fused multiply-add would make the last bit of a function's result depend on the target CPU.
target_compile_options(quorate_dialect PRIVATE -ffp-contract=off)
