// Results and errors, as a client sees them.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::bench {

// What a failure says about the attempt.
enum class Failure {
  kBusy,         // No effect. Retry after the server's delay.
  kConflict,     // No effect. Retry at once.
  kUnavailable,  // No effect. Retry at another node.
  kUnknown,      // It may have taken effect. Retry with the same request ID.
  kPermanent,    // A retry would fail too.
};

// An empty `sqlstate` stands for a broken connection.
Failure classify_failure(std::string_view sqlstate);

class SqlError : public std::runtime_error {
 public:
  SqlError(std::string sqlstate, const std::string& message)
      : std::runtime_error(message), sqlstate_(std::move(sqlstate)) {}
  const std::string& get_sqlstate() const { return sqlstate_; }

 private:
  std::string sqlstate_;
};

// The rows of a request in text format, or its error.
class SqlResult {
 public:
  static SqlResult make_broken_connection();  // An error with an empty SQLSTATE.

  // These take the body of a DataRow and of an ErrorResponse, and throw SqlException if it is malformed.
  void add_row(std::string_view body);
  void set_error(std::string_view body);
  void clear();  // Keeps the buffers.

  bool is_error() const { return is_error_; }
  const std::string& get_sqlstate() const { return sqlstate_; }
  const std::string& get_error_message() const { return error_message_; }
  const std::string& get_error_detail() const { return error_detail_; }

  uint64_t hash_rows(uint64_t seed) const;
  int get_row_count() const { return static_cast<int>(first_field_indexes_.size()); }
  std::string_view get_text(int row, int column) const;  // Empty for NULL and for a missing field.
  int64_t get_integer(int row, int column) const;        // 0 unless the value is an integer.

 private:
  struct Field {
    size_t offset;  // In `row_bytes_`.
    size_t size;
  };

  std::string row_bytes_;
  std::vector<Field> fields_;
  std::vector<size_t> first_field_indexes_;  // By row.
  bool is_error_ = false;
  std::string sqlstate_;
  std::string error_message_;
  std::string error_detail_;
};

}  // namespace quorate::bench
