#pragma once

#include <optional>
#include <string>

namespace quorate::storage {

struct Record {
  std::string key;
  std::string value;
};

struct RecordWrite {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the record.
};

}  // namespace quorate::storage
