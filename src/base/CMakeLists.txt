find_package(tomlplusplus REQUIRED)
add_module(base
  DEPENDS absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
          absl::function_ref absl::inlined_vector absl::strings Boost::headers fmt::fmt spdlog::spdlog
          aio prometheus-cpp-core xxhash zstd OpenSSL::Crypto Threads::Threads tomlplusplus::tomlplusplus)
