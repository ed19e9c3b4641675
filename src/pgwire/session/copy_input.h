#pragma once

#include "base/temporary_file.h"
#include "dialect/types/copy_format.h"
#include "sql/request_ids/copy_fingerprint.h"

namespace quorate::pgwire {

// The data of one COPY FROM: in memory while it is small, and then in a temporary file. Not thread-safe.
// Errors are SqlException.
class CopyInput {
 public:
  void append(std::string_view bytes) { buffer_.append(bytes); }
  // Whether the COPY is too large to be one command, if it can help that.
  bool is_large() const;
  uint64_t get_size() const { return buffer_.size() + (file_ ? file_->get_size() : 0); }
  size_t get_buffered_bytes() const { return buffer_.size(); }
  // Removes a last line "\.".
  void remove_terminator();

  // Returns whether write_to_file would free memory.
  bool needs_write() const;
  // These block. After `is_complete`, which requires is_large, nothing more may be appended.
  void write_to_file(bool is_complete);
  std::string take_data();

  // The rest requires the complete file.

  // Depends only on the data.
  std::string get_digest() const { return encode(hasher_.get_digest()); }
  // The one that the COPY has as one command. Blocks.
  sql::Fingerprint compute_command_fingerprint(const sql::CopyDetails& copy) const;
  void start_reading(const sql::CopyOptions& options, std::vector<sql::Column> columns,
                     std::string time_zone);

  struct Rows {
    std::string bytes;  // For sql::LoadRows.
    size_t count = 0;
    std::optional<Error> error;  // Of the next row.
    bool is_last = false;
  };
  // Parses up to `max_count` rows. Blocks.
  Rows read_rows(size_t max_count);

 private:
  std::string buffer_;
  std::optional<TemporaryFile> file_;
  sql::Hasher hasher_;
  std::optional<FileMapping> mapping_;
  std::optional<sql::CopyReader> reader_;
  std::string time_zone_;
};

}  // namespace quorate::pgwire
