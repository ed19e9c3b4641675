#pragma once

#include <filesystem>

namespace quorate::bench {

// Adds that many request IDs to the closed record store in `directory`, the same ones in every call.
void store_request_ids(const std::filesystem::path& directory, uint64_t request_id_count);

}  // namespace quorate::bench
