// The messages between this release and the upgrade programs. Those are built from fixed commits, so none
// of these encodings can change.
//
// The program reads requests from its standard input. For each, it writes any number of notices and one
// reply to its standard output. A message is its size in 8 bytes, then its encoding.
#pragma once

#include <optional>
#include <variant>

#include "base/batch.h"

namespace quorate::node::upgrade_protocol {

// Migrates the checkpoint in place. No replica may be open.
struct Migrate {
  bool tolerates_damage = false;
};

// Opens a replica, on which the three following requests act.
struct Open {
  bool accepts_new_translations = false;
  bool assumes_intermediate_release = false;
  std::optional<std::string> salvaged_state_directory;
};

struct Replay {
  bool is_membership = false;
  LogPosition end;
  Index first_index;
  Index commit_index;
  std::string payload;
  std::optional<Index> last_executed_index;
};

struct FinishReplay {};

// Also migrates the state.
struct WriteCheckpoint {};

using Request = std::variant<Migrate, Open, Replay, FinishReplay, WriteCheckpoint>;

enum class Failure : uint8_t { kNone, kReplay, kCorruption, kStorage, kConfig, kOther };

struct Reply {
  Failure failure = Failure::kNone;
  std::string message;
  LogPosition position;
  Index replayed_index;
  bool has_untyped_state = false;
  bool has_damage = false;
};

struct LogNotice {
  bool is_error = false;
  std::string text;
};

// A command that a salvage has not reproduced.
struct DifferenceNotice {
  std::string text;
};

using Response = std::variant<Reply, LogNotice, DifferenceNotice>;

// Returns false if the program has closed `socket`.
bool write_message(int socket, std::string_view encoded_message);
// Returns nullopt if the program has closed `socket`, or is another program.
std::optional<std::string> read_message(int socket);

}  // namespace quorate::node::upgrade_protocol
