#include <gmock/gmock.h>

#include <random>

#include "dialect/test_support.h"

namespace quorate::sql {
namespace {

using Rows = std::vector<std::vector<Value>>;

const CopyOptions kCsv{.is_csv = true, .header = CopyHeader::kPresent, .delimiter = ',', .null_text = ""};
const std::vector<Column> kColumns = {{"id", Type::kInt8}, {"note", Type::kText}};

Rows read_rows(std::string_view data, const CopyOptions& options,
               const std::vector<Column>& columns = kColumns) {
  CopyReader reader(data, options, columns);
  Rows rows;
  for (std::vector<Value> row; reader.read_row(row);) rows.push_back(row);
  return rows;
}

TEST(CopyFormatTest, NeitherDropsNorSplitsAValueOfOneColumn) {
  const std::vector<Column> column = {kColumns.back()};
  EXPECT_EQ(read_rows("note\na\n\\.\n", kCsv, column), (Rows{{"a"}, {"\\."}}));
  EXPECT_EQ(read_rows("note\ra\rb", kCsv, column), (Rows{{"a"}, {"b"}}));
  EXPECT_THROW(read_rows("note\na\rb\n", kCsv, column), SqlException);
  EXPECT_THROW(read_rows("a\\.b\n", {}, column), SqlException);
}

TEST(CopyFormatTest, ReadsCsvAsSpreadsheetsSaveIt) {
  EXPECT_EQ(read_rows("\xEF\xBB\xBFID,Note\r\n1,\"a,\"\"b\"\"\r\nc\"\r\n2,\r3,\"\"\n4,\"5\"\" disk\"", kCsv),
            (Rows{{1, "a,\"b\"\r\nc"}, {2, Null()}, {3, ""}, {4, "5\" disk"}}));
}

TEST(CopyFormatTest, EmptyFirstLineIsTheHeader) {
  EXPECT_EQ(read_rows("\n1,a\n2,b\n", kCsv), (Rows{{1, "a"}, {2, "b"}}));
}

TEST(CopyFormatTest, ReadsTextFormat) {
  EXPECT_EQ(read_rows("1\ta\\tb\\\\\\101\\x42\n2\t\\N\n\\.\n", {}), (Rows{{1, "a\tb\\AB"}, {2, Null()}}));
}

TEST(CopyFormatTest, ErrorsNameTheLineAndTheCause) {
  const std::initializer_list<std::pair<const char*, const char*>> cases = {
      {"id,note\n1,\"a\nb\"\nx,c\n", "COPY line 4, column id: invalid input syntax for type bigint: \"x\""},
      {"id;note\n1;a\n", "COPY line 2: missing data for column \"note\""},
      {"id,note\n1,a,b\n", "COPY line 2: extra data after last expected column"},
      {"id,note\n1,\"a\n2,b\n", "COPY line 2: unterminated CSV quoted field"},
      {"id,note\n1,\"a\"b\n", "COPY line 2: text follows the closing quote of a CSV field"},
      {"id,note\n1,\xE9\n", "COPY line 2, column note: invalid byte sequence for encoding \"UTF8\": 0xe9"},
      {"id,note\n1,a\n\n2,b\n", "COPY line 3: the line is empty"},
      {"id,note\n1,a\"b\"\n", "COPY line 2: a quote is inside an unquoted CSV field"},
      {"note,id\n1,2\n", "COPY line 1: header field 1 is \"note\", expected \"id\""},
      {"id,note\n\\.\n1,a\n", "COPY line 2: data follows the end-of-data marker \\."},
  };
  for (const auto& [data, message] : cases) {
    EXPECT_EQ(catch_error([input = data] { read_rows(input, kCsv); }).message, message);
  }
}

TEST(CopyFormatTest, ReadsBackWhatItWrites) {
  const std::vector<std::string> pieces = {"\\", ".", "N", "\"", ",", "\t", "\r", "\n", " ", "\xEF\xBB\xBF"};
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    CopyOptions options = iteration % 2 == 0 ? kCsv : CopyOptions();
    options.header = CopyHeader::kAbsent;
    if (iteration % 4 == 0) options.escape = '\\';
    const std::vector<Column> columns(1 + random() % 2, {"a", Type::kText});
    Rows rows(2, std::vector<Value>(columns.size()));
    std::string data;
    for (std::vector<Value>& row : rows) {
      for (Value& value : row) {
        std::string text;
        while (random() % 3 != 0) text += pieces[random() % pieces.size()];
        if (random() % 5 != 0) value = text;
      }
      append_copy_row(data, row, columns, options);
    }
    ASSERT_EQ(read_rows(data, options, columns), rows) << data;
  }
}

}  // namespace
}  // namespace quorate::sql
