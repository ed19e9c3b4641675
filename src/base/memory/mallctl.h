#pragma once

#include <cstddef>

// jemalloc's control function. It is null in unit tests and under sanitizers, which use another allocator.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);
