#pragma once

#include "base/memory/memory_pool.h"

namespace quorate::sql {

// The working memory of all executions of the process, with their results.
inline MemoryPool& get_working_memory_pool() {
  static MemoryPool pool("working");
  return pool;
}

}  // namespace quorate::sql
