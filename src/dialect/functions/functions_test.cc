#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <random>

#include "dialect/functions/patterns.h"
#include "dialect/test_support.h"
#include "dialect/types/json_reader.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

class FunctionPropertyTest : public testing::Test {
 protected:
  std::string make_text(const std::vector<std::string_view>& pieces) {
    std::string text;
    for (size_t count = random_() % 8; count > 0; --count) text += pieces[random_() % pieces.size()];
    return text;
  }

  std::mt19937 random_{1};
};

TEST_F(FunctionPropertyTest, LikeAgreesWithTheEquivalentRegularExpression) {
  constexpr std::pair<const char*, const char*> kElements[] = {{"a", "a"}, {"é", "é"},  {"%", ".*"},
                                                               {"_", "."}, {"è%", "%"}, {"èè", "è"}};
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::string like;
    std::string expression = "^";
    for (size_t count = random_() % 6; count > 0; --count) {
      const auto& [like_element, expression_element] = kElements[random_() % std::size(kElements)];
      like += like_element;
      expression += expression_element;
    }
    const LikePattern pattern{like, "è"};
    const std::string subject = make_text({"a", "a", "é", "è", "%"});
    const bool is_match = match_regular_expression(subject, expression + "$", {});
    ASSERT_EQ(match_like(subject, pattern), is_match) << subject << " LIKE " << like;
    ASSERT_EQ(match_like(subject, {convert_to_default_escape(pattern)}), is_match)
        << subject << " LIKE " << like;
    ASSERT_TRUE(!is_match || subject.starts_with(get_like_prefix(pattern))) << subject << " LIKE " << like;
  }
}

TEST_F(FunctionPropertyTest, JsonReaderAgreesWithBoostAndNormalizationKeepsTheValue) {
  int valid_count = 0;
  for (int iteration = 0; iteration < 30'000; ++iteration) {
    const std::string json = "[" +
                             make_text({"[", "]", "{\"a\":", "}", ",", ",\"\\u0062\":", "\"\\n\"", "\"", "\\",
                                        "-", "0", "12", ".50", "e-2 ", "true", "null", " "}) +
                             "]";
    boost::json::error_code error;
    boost::json::parse(json, error);
    ASSERT_EQ(catch_error([&] { check_json(json); }).sqlstate.empty(), !error) << json;
    if (error) continue;
    ++valid_count;
    const std::string normalized = normalize_jsonb(json);
    ASSERT_EQ(normalize_jsonb(normalized), normalized) << json;
    ASSERT_EQ(make_jsonb_sort_key(normalized), make_jsonb_sort_key(json)) << json;
  }
  EXPECT_GT(valid_count, 1000);
}

}  // namespace
}  // namespace quorate::sql
