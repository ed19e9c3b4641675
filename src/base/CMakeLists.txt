find_package(tomlplusplus REQUIRED)
add_module(base
  DEPENDS absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
          absl::function_ref absl::inlined_vector absl::strings absl::time Boost::headers fmt::fmt spdlog::spdlog
          aio mpfr prometheus-cpp-core uring xxhash zstd OpenSSL::Crypto Threads::Threads tomlplusplus::tomlplusplus)
# A fused multiply-add would change the last bit of a result.
set_source_files_properties(math/fdlibm_functions.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
