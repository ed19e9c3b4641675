// Vocabulary types shared by all modules.
#pragma once

#include <absl/functional/any_invocable.h>
#include <fmt/format.h>

#include <chrono>
#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace quorate {

// An unsigned integer that does not convert to those with another `Tag`.
template <typename Tag>
struct StrongInteger {
  uint64_t value = 0;

  auto operator<=>(const StrongInteger&) const = default;
  StrongInteger operator+(uint64_t offset) const { return {value + offset}; }
  StrongInteger operator-(uint64_t offset) const { return {value - offset}; }
  uint64_t operator-(StrongInteger other) const { return value - other.value; }
  StrongInteger& operator++() {
    ++value;
    return *this;
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, StrongInteger integer) {
    return Hash::combine(std::move(hash), integer.value);
  }
};

// Position of one command in the log. The first is 1; 0 names the empty database.
using Index = StrongInteger<struct IndexTag>;
using Term = StrongInteger<struct TermTag>;
// See make_node_id; never 0.
using NodeId = StrongInteger<struct NodeIdTag>;

// Times deadlines and pacing only. No promise depends on it.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// Microseconds since the Unix epoch.
int64_t get_wall_time_us();

using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes make_shared_bytes(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

// The large values of a message, in order. They travel beside its other bytes, so that the network thread,
// which must also answer heartbeats, never copies one whole.
using Attachments = std::span<const SharedBytes>;

template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

// Combines lambdas into one visitor for std::visit.
template <typename... Lambdas>
struct Overloaded : Lambdas... {
  using Lambdas::operator()...;
};
template <typename... Lambdas>
Overloaded(Lambdas...) -> Overloaded<Lambdas...>;

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;

constexpr size_t kMinAttachmentBytes = 256 * kKiB;

}  // namespace quorate

template <typename Tag>
struct fmt::formatter<quorate::StrongInteger<Tag>> : fmt::formatter<uint64_t> {
  auto format(quorate::StrongInteger<Tag> integer, fmt::format_context& context) const {
    return fmt::formatter<uint64_t>::format(integer.value, context);
  }
};
