#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// In the order of JSONB values.
enum class JsonKind : char { kNull = 1, kString, kNumber, kBoolean, kArray, kObject };

// Reads JSON text from left to right. Unlike Boost's parser, it gives the source text of each value, which
// keeps the digits of a number and the layout that -> must return. Malformed text throws SqlException.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : text_(text), rest_(text) {}

  JsonKind peek_kind();
  // Consumes the next value, and returns its source text.
  std::string_view read_value();
  // Consumes a string, and returns it with its escapes decoded. \u0000 becomes NUL.
  std::string read_string();

  // Consumes an array or an object. `read_item` must consume an element, or a key with read_key and its
  // value.
  template <typename Callback>
  void read_container(Callback read_item) {
    const char closing_bracket = open_container();
    if (!accept_character(closing_bracket)) {
      do {
        read_item();
      } while (accept_character(','));
      expect_character(closing_bracket);
    }
    --depth_;
  }
  std::string read_key();
  // Like read_key() == key, without a copy.
  bool read_key_equal_to(std::string_view key);

  // Throws unless only white space remains.
  void check_end() const;

 private:
  char open_container();
  bool accept_character(char character);
  void expect_character(char character);
  void skip_string();
  void skip_number();
  void skip_digits();
  [[noreturn]] void throw_syntax_error() const;

  std::string_view text_;
  std::string_view rest_;
  size_t depth_ = 0;
};

// Throws SqlException unless `text` is one JSON value.
void check_json(std::string_view text);

// Appends `text` as a JSON string, with PostgreSQL's choice of escapes.
void append_json_string(std::string& output, std::string_view text);

}  // namespace quorate::sql
