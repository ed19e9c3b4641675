#include <gtest/gtest.h>

#include <random>

#include "dialect/execution_host.h"
#include "dialect/functions/patterns.h"
#include "dialect/test_support.h"

namespace quorate::sql {
namespace {

// Interrupts at the third check, so not at the one that follows a finished match.
class InterruptingHost final : public ExecutionHost {
 public:
  struct Interruption {};

 private:
  void reserve_bytes(size_t /*byte_count*/) override {}
  void poll_interrupt() override {
    if (++check_count_ == 3) throw Interruption();
  }

  int check_count_ = 0;
};

// The automaton needs a new state for almost every byte of the subject.
TEST(RegularExpressionTest, InterruptStopsASlowMatchAndKeepsItsProgramUsable) {
  for (const auto& [dot_count, subject_size] : {std::pair(250, 120'000), std::pair(4'000, 10'000)}) {
    std::mt19937 random(1);
    std::string subject(subject_size, ' ');
    for (char& character : subject) character = random() % 2 == 0 ? 'a' : 'b';
    const std::string pattern = "a" + std::string(dot_count, '.') + "z";
    {
      InterruptingHost host;
      EXPECT_THROW(match_regular_expression(subject, pattern, {}), InterruptingHost::Interruption)
          << dot_count;
    }
    const std::string suffix = std::string(dot_count, 'b') + "z";
    EXPECT_TRUE(match_regular_expression(fmt::format("{}a{}", subject, suffix), pattern, {}));
    EXPECT_FALSE(match_regular_expression(fmt::format("{}b{}", subject, suffix), pattern, {}));
  }
}

TEST(RegularExpressionTest, InterruptStopsTheTranslationOfALongPattern) {
  const std::string letters(5000, 'a');
  for (const std::string& pattern : {letters, fmt::format("[{}]", letters)}) {
    InterruptingHost host;
    EXPECT_THROW(match_regular_expression("", pattern, {.ignores_case = true}),
                 InterruptingHost::Interruption);
  }
}

// The translation adds capturing groups to such patterns.
TEST(RegularExpressionTest, ManyAlternativesAndDeepGroupsKeepTheirMatches) {
  std::string alternatives = "x";
  std::string nested = "x";
  for (int index = 0; index < 2000; ++index) {
    alternatives += fmt::format("|{}(a|b?)", index * 2);
    nested = fmt::format("(a{})", nested);
  }
  const std::string pattern = fmt::format("^<({}){{1,2}}>$", alternatives);
  for (int number = 0; number < 4000; ++number)
    EXPECT_EQ(match_regular_expression(fmt::format("<x{}b>", number), pattern, {}), number % 2 == 0)
        << number;
  EXPECT_TRUE(match_regular_expression(std::string(2000, 'a') + "x", nested, {}));
  EXPECT_FALSE(match_regular_expression(std::string(1999, 'a') + "x", nested, {}));
}

std::string make_alternatives(int count) {
  std::string alternatives = "0";
  for (int number = 1; number < count; ++number) alternatives += fmt::format("|{}", number);
  return alternatives;
}

// The subject is too uniform to fill the automaton's state cache.
TEST(RegularExpressionTest, InterruptStopsAMatchWithManyAlternatives) {
  const std::string subject(30'000, ' ');
  const std::string pattern = make_alternatives(5000);
  EXPECT_FALSE(match_regular_expression(subject, pattern, {}));
  InterruptingHost host;
  EXPECT_THROW(match_regular_expression(subject, pattern, {}), InterruptingHost::Interruption);
}

TEST(RegularExpressionTest, SplitPatternKeepsItsMatches) {
  for (const char* form : {"<({})>", "(?i)X<(?:{})>$", "y|^ *x(<(a|({})|b)>|[|)])(c|)|z"}) {
    const std::string pattern = fmt::format(fmt::runtime(form), make_alternatives(2600));
    for (const int number : {0, 1, 1249, 1250, 2499, 2500, 2599, 2600}) {
      EXPECT_EQ(match_regular_expression(fmt::format("{:>20000}<{}>", 'x', number), pattern, {}),
                number < 2600)
          << form << number;
    }
    EXPECT_FALSE(match_regular_expression(fmt::format("{:>20000}<>", 'x'), pattern, {})) << form;
  }
  const std::string subject = fmt::format("{:>20000}", 'x');
  EXPECT_TRUE(match_regular_expression(subject, make_alternatives(2600) + "|", {}));
  EXPECT_TRUE(match_regular_expression(subject, fmt::format("(?i){}|X", make_alternatives(2600)), {}));
}

TEST(RegularExpressionTest, RefusesAPatternThatWouldCompileSlowly) {
  std::string pattern = "z";
  for (int index = 0; index < 10; ++index) pattern += "|a{1,255}|b{1,255}";
  EXPECT_TRUE(match_regular_expression("b", pattern, {}));
  for (const std::string& large_pattern :
       {fmt::format("{0}|{0}|{0}|{0}", pattern), fmt::format("({0}){{2}}({0}){{2}}", pattern)}) {
    EXPECT_EQ(catch_error([&] { match_regular_expression("b", large_pattern, {}); }).message,
              "invalid regular expression: it has more than 20000 optional repetitions");
  }
}

}  // namespace
}  // namespace quorate::sql
