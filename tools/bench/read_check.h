#pragma once

#include <optional>
#include <string>

#include "tools/bench/request.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {

// Whether `row` holds the generated contents of the receipt whose ID is in `id_column`, in the five columns
// after it.
bool has_generated_contents(uint64_t seed, const SqlResult& rows, int row, int id_column);

// Returns what is wrong with the `rows` of a read, if anything.
std::optional<std::string> check_read(uint64_t seed, ReadQuery query, const ReadExpectation& expectation,
                                      const SqlResult& rows);

}  // namespace quorate::bench
