// Translates PostgreSQL's regular expressions to RE2's. The two give different meanings to \b, \w, \x and
// case-insensitivity, so every character and class becomes an explicit set of code points.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <re2/re2.h>
#include <re2/set.h>
#include <unicode/uchar.h>
#include <unicode/uniset.h>

#include <map>
#include <mutex>

#include "base/error.h"
#include "base/limits.h"
#include "base/lru_cache.h"
#include "base/memory/memory_shares.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

using icu::UnicodeSet;

constexpr int kMaxRepetitionCount = 255;         // PostgreSQL's.
constexpr int kMaxNestedRepetitionCount = 1000;  // RE2's limit of the product of nested bounds.
// The search for a match's groups cannot be interrupted.
constexpr size_t kMaxCapturingSteps = 250'000'000;
// A step advances one instruction of a program over one byte.
constexpr size_t kMaxUninterruptibleSteps = 25'000'000;
// RE2's compiler has no hooks, and its time can be quadratic in this number.
constexpr size_t kMaxOptionalOperandCount = 20'000;
// Each new state of the automaton can visit every alternative, and tens of thousands of states fit between
// two interrupt checks. A byte adds at most one state. So a match that exceeds both limits is split, or
// refused.
constexpr size_t kMaxAlternativeCount = 2'500;
constexpr size_t kMaxAlternativeSteps = 50'000'000;
constexpr size_t kAlternativesPerPart = kMaxAlternativeCount / 2;
constexpr int kMaxSplitDepth = 3;
constexpr size_t kMaxUncapturedOperatorCount = 500;  // See PatternTranslator::end_alternative.
constexpr size_t kAtomsBetweenInterruptChecks = 1024;
constexpr size_t kStepsBetweenInterruptChecks = 1'000'000;
// Most patterns get this much memory, so that the cache holds many of them.
constexpr size_t kSmallProgramBytes = 512 * kKiB;
constexpr int kMaxSmallInstructionCount = 4096;
// The compiler's peak for a program of the largest size.
constexpr size_t kLargeCompilationBytes = 3 * limits::kMaxRegularExpressionBytes;
// An automaton needs its work queues and 20 states, each with an entry for every instruction.
constexpr size_t kSetBytesPerInstruction = 192;
constexpr size_t kMinPatternCacheBytes = 4 * limits::kMaxRegularExpressionBytes;

[[noreturn]] void throw_invalid_pattern(std::string_view cause) {
  throw SqlException(sqlstate::kInvalidRegularExpression,
                     fmt::format("invalid regular expression: {}", cause));
}

[[noreturn]] void throw_unsupported_syntax(std::string_view syntax) {
  throw SqlException(sqlstate::kFeatureNotSupported,
                     fmt::format("{} in a regular expression is not supported", syntax));
}

UnicodeSet parse_unicode_set(const char* definition) {
  UErrorCode status = U_ZERO_ERROR;
  UnicodeSet set(icu::UnicodeString::fromUTF8(definition), status);
  if (status != U_ZERO_ERROR) throw std::bad_alloc();
  return set;
}

// The classes of the locale C.UTF-8.
const UnicodeSet& get_character_class(std::string_view name) {
  static const std::map<std::string_view, UnicodeSet> kClasses = {
      {"alnum", parse_unicode_set(R"([\p{Alphabetic}\p{Nd}])")},
      {"alpha", parse_unicode_set(R"([\p{Alphabetic}\p{Nd}-[0-9]])")},
      {"ascii", parse_unicode_set(R"([\x00-\x7f])")},
      {"blank", parse_unicode_set(R"([\x09\x20])")},
      {"cntrl", parse_unicode_set(R"(\p{Cc})")},
      {"digit", parse_unicode_set("[0-9]")},
      {"graph", parse_unicode_set(R"([[^\p{Cc}\p{Cn}\p{Z}]\xa0\u2007\u202f])")},
      {"lower", parse_unicode_set(R"([\p{Lowercase}\u01c5\u01c8\u01cb\u01f2])")},
      {"print", parse_unicode_set(R"([^\p{Cc}\p{Cn}\p{Zl}\p{Zp}])")},
      {"punct", parse_unicode_set(R"([[^\p{Cc}\p{Cn}\p{Z}\p{Alphabetic}\p{Nd}]\xa0\u2007\u202f])")},
      {"space", parse_unicode_set(R"([\p{White_Space}-[\x85\xa0\u2007\u202f]])")},
      {"upper", parse_unicode_set(R"([\p{Uppercase}\p{Lt}])")},
      {"word", parse_unicode_set(R"([\p{Alphabetic}\p{Nd}_])")},
      {"xdigit", parse_unicode_set("[0-9A-Fa-f]")}};
  const auto entry = kClasses.find(name);
  if (entry == kClasses.end()) throw_invalid_pattern("invalid character class");
  return entry->second;
}

// The alternatives of one group, or of the whole pattern.
struct Alternation {
  // In the pattern: the start of each alternative, and then the end of the last one plus 1.
  std::vector<size_t> offsets;
  size_t operator_count = 0;  // Of "|", with nested ones, and with each copy that a bound makes.
};

// What a translation depends on, beside the pattern.
struct TranslationMode {
  PatternOptions options;
  bool is_subject_ascii = false;  // The translation serves only such subjects, and is much smaller.
  bool has_captures =
      false;  // It finds PostgreSQL's match and groups, and not only whether there is a match.

  uint32_t get_bits() const {
    uint32_t bits = 0;
    for (const bool is_set :
         {options.ignores_case, options.has_ascii_classes, options.stops_at_newline, options.has_line_anchors,
          options.is_expanded, options.is_literal, is_subject_ascii, has_captures})
      bits = bits << 1 | (is_set ? 1 : 0);
    return bits;
  }
};

class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, const TranslationMode& mode)
      : pattern_(pattern),
        rest_(pattern),
        options_(mode.options),
        is_subject_ascii_(mode.is_subject_ascii),
        has_captures_(mode.has_captures) {}

  std::string translate_pattern() {
    read_options();
    begin_alternative();
    bool can_repeat = false;
    for (skip_ignored_text(); !rest_.empty(); skip_ignored_text()) {
      count_atom();
      if (options_.is_literal || !translate_quantifier()) {
        can_repeat = translate_atom();
      } else if (!std::exchange(can_repeat, false)) {
        throw_invalid_pattern("quantifier operand invalid");
      }
      if (output_.size() > limits::kMaxRegularExpressionBytes) throw_invalid_pattern("it is too complex");
      if (groups_.back().optional_count > kMaxOptionalOperandCount)
        throw_invalid_pattern(
            fmt::format("it has more than {} optional repetitions", kMaxOptionalOperandCount));
    }
    end_operand();
    end_group(pattern_.size() + 1);
    return std::move(output_);
  }

  // Whether PostgreSQL takes the longest match. Otherwise it takes the shortest, as does RE2's default mode
  // if
  // no quantifier is greedy.
  bool prefers_longest_match() const {
    const Group& pattern = groups_.front();
    if (!is_first_quantifier_lazy_.value_or(false) || pattern.alternation.offsets.size() > 2) return true;
    if (has_greedy_quantifier_ || pattern.alternation.operator_count != 0)
      throw_unsupported_syntax("a non-greedy quantifier before a greedy one, or beside alternatives,");
    return false;
  }

  // These describe the translated pattern.
  size_t get_alternative_count() const { return groups_.front().alternation.operator_count + 1; }
  const Alternation& get_largest_alternation() const { return groups_.front().largest_alternation; }

 private:
  struct Group {
    Alternation alternation;
    Alternation largest_alternation;  // Among those in the group that no quantifier repeats.
    size_t optional_count = 0;        // The quantifiers, with x{2,5} counted as xxx?x?x?.
    size_t uncaptured_offset = 0;     // In `output_`, of the alternatives that follow the last captured ones.
    size_t uncaptured_operator_count = 0;
    size_t output_offset = 0;    // Of the opening parenthesis.
    int repetition_product = 1;  // The largest product of nested bounds.
    // With captures: the characters with which each alternative can begin, and the atoms of the last one.
    std::vector<UnicodeSet> first_characters;
    size_t atom_count = 0;
  };

  size_t get_offset() const { return pattern_.size() - rest_.size(); }

  void begin_alternative() {
    Group& group = groups_.back();
    group.alternation.offsets.push_back(get_offset());
    group.atom_count = 0;
    if (has_captures_) group.first_characters.emplace_back(0, UCHAR_MAX_VALUE);
  }

  void skip_ignored_text() {
    while (options_.is_expanded && !options_.is_literal) {
      rest_ = strip_leading_whitespace(rest_);
      if (!rest_.starts_with('#')) return;
      rest_ = split_once(rest_, '\n').second;
    }
  }

  // Among matches of one length, RE2 prefers an earlier alternative of `group`, and PostgreSQL a longer one.
  void check_alternatives(const Group& group) const {
    const auto get_text = [&](size_t index) {
      const std::vector<size_t>& offsets = group.alternation.offsets;
      return pattern_.substr(offsets[index], offsets[index + 1] - 1 - offsets[index]);
    };
    const auto is_literal = [](std::string_view text) {
      return text.find_first_of("\\[(.*+?{") == std::string_view::npos;
    };
    for (size_t later = 1; later < group.first_characters.size(); ++later) {
      for (size_t earlier = 0; earlier < later; ++earlier) {
        if (get_text(earlier) == "^" || get_text(later) == "$" || get_text(later).empty()) continue;
        const bool may_be_prefix =
            is_literal(get_text(earlier)) && is_literal(get_text(later))
                ? to_lower(get_text(later)).starts_with(to_lower(get_text(earlier)))
                : group.first_characters[earlier].containsSome(group.first_characters[later]) != 0;
        if (may_be_prefix)
          throw_unsupported_syntax(
              "beside a capturing group, an alternative that can match the beginning of a later one");
      }
    }
  }

  // RE2 limits the product of nested bounds, so an outer bound that exceeds it becomes copies of its operand.
  // `max_count` is negative if the bound has no maximum.
  void append_bound(int min_count, int max_count, bool is_lazy) {
    const std::string_view suffix = is_lazy ? "?" : "";
    const int product = operand_.repetition_product * std::max({min_count, max_count, 1});
    if (product <= kMaxNestedRepetitionCount) {
      output_ +=
          fmt::format("{{{},{}}}{}", min_count, max_count < 0 ? "" : std::to_string(max_count), suffix);
      groups_.back().repetition_product = std::max(groups_.back().repetition_product, product);
      return;
    }
    const std::string operand = output_.substr(operand_.output_offset);
    if (operand.size() * std::max(min_count, max_count) > limits::kMaxRegularExpressionBytes)
      throw_invalid_pattern("it is too complex");
    output_.resize(operand_.output_offset);
    if (has_captures_ && capture_count_ != 0)
      throw_unsupported_syntax("beside a capturing group, a product of nested bounds above 1000");
    for (int index = 0; index < min_count; ++index) output_ += operand;
    if (max_count < 0) output_.append(operand).append("*").append(suffix);
    for (int index = min_count; index < max_count; ++index) output_.append("(?:").append(operand);
    for (int index = min_count; index < max_count; ++index) output_.append(")?").append(suffix);
  }

  // Consumes the mark of a non-greedy quantifier. Returns whether the translation needs it.
  bool read_greediness(bool has_fixed_count, bool is_optional) {
    const bool is_lazy = accept_text("?");
    if (!has_captures_) return false;
    if (is_optional && groups_.back().atom_count == 1)
      groups_.back().first_characters.back().add(0, UCHAR_MAX_VALUE);
    if (has_fixed_count) return false;
    if (!is_first_quantifier_lazy_) is_first_quantifier_lazy_ = is_lazy;
    has_greedy_quantifier_ |= !is_lazy;
    return is_lazy;
  }

  void end_group(size_t next_offset) {
    Group& group = groups_.back();
    group.alternation.offsets.push_back(next_offset);
    // Splitting this group would not help if a nested one has nearly all of its alternatives.
    const size_t nested_count = group.largest_alternation.operator_count;
    const bool prefers_nested = nested_count >= kAlternativesPerPart &&
                                group.alternation.operator_count - nested_count < kAlternativesPerPart;
    if (group.alternation.offsets.size() > 2 && !prefers_nested)
      group.largest_alternation = group.alternation;
  }

  // Call once no quantifier can follow.
  void end_operand() {
    Alternation& largest = groups_.back().largest_alternation;
    if (operand_.largest_alternation.operator_count > largest.operator_count)
      largest = std::move(operand_.largest_alternation);
    operand_ = {};
  }

  void count_atom() {
    if (++atom_count_ % kAtomsBetweenInterruptChecks == 0) ExecutionHost::check_interrupt();
  }

  void add_optional_operands(size_t operand_count) {
    groups_.back().optional_count += operand_count;
    groups_.back().uncaptured_operator_count += operand_count;
  }

  // RE2's compiler cannot be interrupted. Its time is quadratic in the branches that share a successor, and
  // in the depth of the groups that it merges. A capturing group bounds both, and changes no match.
  void end_alternative() {
    Group& group = groups_.back();
    if (++group.uncaptured_operator_count <= kMaxUncapturedOperatorCount) return;
    if (has_captures_) throw_invalid_pattern("it is too complex");
    output_.insert(group.uncaptured_offset, "(").append(")");
    group.uncaptured_offset = output_.size() + 1;  // After the "|".
    group.uncaptured_operator_count = 0;
  }

  bool accept_text(std::string_view prefix) { return consume_prefix(rest_, prefix); }

  // Consumes a match of `syntax`, and stores its groups in `groups`.
  template <typename... Groups>
  bool accept_syntax(const RE2& syntax, Groups&... groups) {
    re2::StringPiece input(rest_);
    if (!RE2::Consume(&input, syntax, &groups...)) return false;
    rest_.remove_prefix(rest_.size() - input.size());
    return true;
  }

  void read_options() {
    static const RE2 kOptions(R"(\(\?([cimnpqstwx]+)\))");
    if (options_.is_literal) return;
    options_.is_literal = accept_text("***=");
    accept_text("***:");
    if (std::string flags; !options_.is_literal && accept_syntax(kOptions, flags)) {
      for (const char flag : flags) options_.apply_flag(flag);
    }
  }

  bool translate_quantifier() {
    bool repeats_operand = !rest_.starts_with('?');
    static const RE2 kBound(R"(\{0*(\d{1,3})(,?)(?:0*(\d{1,3}))??\})");
    if (contains_character("*+?", rest_.front())) {
      const auto quantifier = static_cast<char>(read_literal());
      output_ += quantifier;
      if (read_greediness(/*has_fixed_count=*/false, quantifier != '+')) output_ += '?';
      add_optional_operands(1);
    } else if (rest_.size() > 1 && rest_[0] == '{' && absl::ascii_isdigit(rest_[1])) {
      int min_count = 0;
      std::string comma;
      std::string max_count;
      if (!accept_syntax(kBound, min_count, comma, max_count) || min_count > kMaxRepetitionCount ||
          (!max_count.empty() && (comma.empty() || std::stoi(max_count) > kMaxRepetitionCount))) {
        throw_invalid_pattern("invalid repetition count");
      }
      append_bound(min_count,
                   comma.empty()       ? min_count
                   : max_count.empty() ? -1
                                       : std::stoi(max_count),
                   read_greediness(comma.empty(), min_count == 0));
      const int copy_count = std::max({max_count.empty() ? 0 : std::stoi(max_count), min_count, 1});
      const bool is_unbounded = !comma.empty() && max_count.empty();
      repeats_operand = is_unbounded || copy_count > 1;
      groups_.back().alternation.operator_count += operand_.alternation.operator_count * (copy_count - 1);
      add_optional_operands(operand_.optional_count * (copy_count - 1) +
                            (is_unbounded ? 1 : copy_count - min_count));
    } else {
      return false;
    }
    if (repeats_operand) operand_.largest_alternation = {};

    return true;
  }

  // Returns whether a quantifier may follow.
  bool translate_atom() {
    end_operand();
    const std::pair<std::string_view, std::string_view> operators[] = {
        {"(?:", "(?:"},
        {"(", has_captures_ ? "(" : "(?:"},
        {")", ")"},
        {".", options_.stops_at_newline ? "[^\\n]" : "."},
        {"|", "|"},
        {"^", options_.has_line_anchors ? "(?m:^)" : "^"},
        {"$", options_.has_line_anchors ? "(?m:$)" : "$"},
        {"\\A", "^"},
        {"\\Z", "$"},
        {"\\y", "\\b"},
        {"\\Y", "\\B"}};
    ++groups_.back().atom_count;
    if (options_.is_literal) {
      UnicodeSet set;
      const UChar32 character = read_literal();
      add_range(set, character, character);
      append_set(set);
      return false;
    }
    if (rest_.starts_with("(?") && !rest_.starts_with("(?:"))
      throw_unsupported_syntax(quote_for_message(get_text_prefix(rest_, 3)));
    for (const auto& [source, translation] : operators) {
      if (!accept_text(source)) continue;
      if (translation.starts_with('\\') && !is_subject_ascii_ && !options_.has_ascii_classes)
        throw_unsupported_syntax("on text that is not ASCII, a word boundary");
      if (source == "|" || source == ")") end_alternative();
      output_ += translation;
      if (source.starts_with('(')) {
        capture_count_ += source == "(" ? 1 : 0;
        groups_.push_back(
            {.uncaptured_offset = output_.size(), .output_offset = output_.size() - translation.size()});
        begin_alternative();
      } else if (source == "|") {
        ++groups_.back().alternation.operator_count;
        begin_alternative();
      } else if (source == ")" && groups_.size() > 1) {
        end_group(get_offset());
        operand_ = std::move(groups_.back());
        groups_.pop_back();
        groups_.back().alternation.operator_count += operand_.alternation.operator_count;
        groups_.back().optional_count += operand_.optional_count;
        groups_.back().repetition_product =
            std::max(groups_.back().repetition_product, operand_.repetition_product);
        if (has_captures_ && !rest_.empty() && rest_ != "$" &&
            (capture_count_ != 0 || contains_character(rest_, '(')))
          check_alternatives(operand_);
        groups_.back().uncaptured_operator_count += operand_.uncaptured_operator_count;
      }
      return source == ")" || source == ".";
    }
    UnicodeSet set;
    if (accept_text("[")) {
      set = read_bracket_expression();
    } else if (!accept_class_escape(set)) {
      const UChar32 character = read_character();
      add_range(set, character, character);
    }
    if (has_captures_ && groups_.back().atom_count == 1) groups_.back().first_characters.back() = set;
    append_set(set);
    return true;
  }

  UnicodeSet read_bracket_expression() {
    UnicodeSet set;
    const bool is_negated = accept_text("^");
    const auto is_at_range_operator = [&] { return rest_.starts_with('-') && !rest_.starts_with("-]"); };
    do {
      count_atom();
      if (!accept_named_class(set) && !accept_class_escape(set)) {
        const UChar32 first = read_character();
        const UChar32 last = is_at_range_operator() && accept_text("-") ? read_character() : first;
        if (last < first) throw_invalid_pattern("invalid character range");
        add_range(set, first, last);
      }
      if (is_at_range_operator()) throw_invalid_pattern("invalid character range");
    } while (!accept_text("]"));
    if (is_negated) set.complement();
    if (is_negated && options_.stops_at_newline) set.remove('\n');
    return set;
  }

  UnicodeSet get_class_members(std::string_view name) const {
    UnicodeSet members = get_character_class(name);
    if (options_.has_ascii_classes && name != "cntrl") members.retain(0, 0x7f);
    return members;
  }

  bool accept_named_class(UnicodeSet& set) {
    static const RE2 kNamedClass(R"(\[:(\w*):\])");
    std::string name;
    if (!accept_syntax(kNamedClass, name)) return false;
    set.addAll(
        get_class_members(options_.ignores_case && (name == "lower" || name == "upper") ? "alpha" : name));
    return true;
  }

  bool accept_class_escape(UnicodeSet& set) {
    if (rest_.size() < 2 || rest_[0] != '\\' || !contains_character("dswDSW", rest_[1])) return false;
    const char letter = absl::ascii_tolower(rest_[1]);
    UnicodeSet members = get_class_members(letter == 'd' ? "digit" : letter == 's' ? "space" : "word");
    set.addAll(letter == rest_[1] ? members : members.complement());
    rest_.remove_prefix(2);
    return true;
  }

  UChar32 read_literal() {
    if (rest_.empty()) throw_invalid_pattern("it ends inside an escape or a bracket expression");
    size_t size = 0;
    const UChar32 character = read_code_point(rest_, size);
    rest_.remove_prefix(size);
    return character;
  }

  UChar32 read_character() {
    static const RE2 kHexadecimal("(x[[:xdigit:]]+|u[[:xdigit:]]{4}|U[[:xdigit:]]{8})");
    static const RE2 kOctal("(0[0-7]{0,2})");
    if (rest_.size() > 1 && rest_[0] == '[' && contains_character(".=:", rest_[1]))
      throw_unsupported_syntax(quote_for_message(get_text_prefix(rest_, 3)));
    if (!accept_text("\\") || rest_.empty() || !absl::ascii_isalnum(rest_.front())) return read_literal();
    std::string digits;
    if (accept_syntax(kOctal, digits)) return std::stoi(digits, nullptr, 8);
    if (accept_syntax(kHexadecimal, digits)) {
      const uint64_t character = std::strtoull(&digits[1], nullptr, 16);
      if (character > UCHAR_MAX_VALUE) throw_invalid_pattern("an escape is outside Unicode");
      return static_cast<UChar32>(character);
    }
    const auto letter = static_cast<char>(read_literal());
    const size_t index = std::string_view("abBefnrtv").find(letter);
    if (index == std::string_view::npos) throw_unsupported_syntax(fmt::format("the escape \\{}", letter));
    return static_cast<uint8_t>("\a\b\\\x1b\f\n\r\t\v"[index]);
  }

  // PostgreSQL adds the lower and upper case of each character, whereas RE2 would also match s with U+017F.
  void add_range(UnicodeSet& set, UChar32 first, UChar32 last) const {
    static const UnicodeSet kCased = parse_unicode_set(R"(\p{Changes_When_Casemapped})");
    if (!options_.ignores_case || options_.has_ascii_classes || first != last) set.add(first, last);
    if (!options_.ignores_case) return;
    UnicodeSet cased(first, last);
    if (options_.has_ascii_classes) cased.retain(0, 0x7f);
    if (first != last) cased.retainAll(kCased);
    for (int32_t index = 0; index < cased.getRangeCount(); ++index) {
      for (UChar32 character = cased.getRangeStart(index); character <= cased.getRangeEnd(index); ++character)
        set.add(u_tolower(character)).add(u_toupper(character));
    }
  }

  void append_set(UnicodeSet& set) {
    if (is_subject_ascii_) set.retain(0, 0x7f);
    if (set.getRangeCount() == 0) set.add(0);  // RE2 has no empty set, and no subject contains NUL.
    output_ += '[';
    for (int32_t index = 0; index < set.getRangeCount(); ++index)
      output_ += fmt::format(R"(\x{{{:x}}}-\x{{{:x}}})", set.getRangeStart(index), set.getRangeEnd(index));
    output_ += ']';
  }

  std::string_view pattern_;
  std::string_view rest_;
  PatternOptions options_;
  bool is_subject_ascii_;
  bool has_captures_;
  size_t capture_count_ = 0;
  std::optional<bool> is_first_quantifier_lazy_;
  bool has_greedy_quantifier_ = false;
  std::string output_;
  size_t atom_count_ = 0;
  std::vector<Group> groups_ = std::vector<Group>(1);  // The pattern, and each open group.
  Group operand_;                                      // What a quantifier would repeat.
};

struct CompiledPattern {
  using Key = std::tuple<absl::string_view, uint32_t>;

  Key get_key() const { return {text, mode.get_bits()}; }
  // RE2 builds its automaton while it matches, up to `max_mem`.
  size_t get_max_bytes() const {
    return program->options().max_mem() + text.size() + program->pattern().size() +
           largest_alternation.offsets.size() * sizeof(size_t);
  }

  std::string text;
  TranslationMode mode;
  std::unique_ptr<RE2> program;
  size_t alternative_count;
  Alternation largest_alternation;
};

// The recently used patterns of all threads, within 1/32 of memory_limit. Thread-safe.
class PatternCache {
 public:
  std::shared_ptr<CompiledPattern> find_pattern(const CompiledPattern::Key& key) {
    const std::lock_guard lock(mutex_);
    return patterns_.find_entry(key);
  }

  void add_pattern(std::shared_ptr<CompiledPattern> pattern) {
    const size_t max_bytes = std::max(get_memory_shares().limit_bytes / 32, kMinPatternCacheBytes);
    const std::lock_guard lock(mutex_);
    if (patterns_.find_entry(pattern->get_key()) != nullptr) return;
    byte_count_ += pattern->get_max_bytes();
    patterns_.insert_entry(std::move(pattern));
    while (byte_count_ > max_bytes) byte_count_ -= patterns_.evict_entry()->get_max_bytes();
  }

 private:
  std::mutex mutex_;
  LruCache<CompiledPattern::Key, CompiledPattern> patterns_{SIZE_MAX};
  size_t byte_count_ = 0;
};

std::unique_ptr<RE2> compile_program(const std::string& translation, size_t max_bytes,
                                     bool prefers_longest_match) {
  RE2::Options options(RE2::Quiet);
  options.set_longest_match(prefers_longest_match);
  options.set_dot_nl(true);
  options.set_max_mem(static_cast<int64_t>(max_bytes));
  return std::make_unique<RE2>(translation, options);
}

std::shared_ptr<CompiledPattern> compile_pattern(std::string_view pattern, const TranslationMode& mode) {
  static PatternCache cache;
  if (auto cached = cache.find_pattern({{pattern.data(), pattern.size()}, mode.get_bits()})) {
    // The match keeps the program alive after its eviction.
    if (cached->program->options().max_mem() > int64_t{kSmallProgramBytes})
      ExecutionHost::reserve_memory(cached->get_max_bytes());
    return cached;
  }
  if (pattern.size() > limits::kMaxPatternBytes) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("regular expression exceeds the limit of {} bytes", limits::kMaxPatternBytes));
  }
  PatternTranslator translator(pattern, mode);
  const std::string translation = translator.translate_pattern();
  const bool is_longest = mode.has_captures && translator.prefers_longest_match();
  std::unique_ptr<RE2> program;
  if (translation.size() < kSmallProgramBytes / 8)
    program = compile_program(translation, kSmallProgramBytes, is_longest);
  // A program that fills its memory leaves none for the automaton, and matches slowly.
  if (program == nullptr || !program->ok() || program->ProgramSize() > kMaxSmallInstructionCount) {
    // Most of these, such as \w{3,30} over Unicode, need far less than the compiler's peak.
    ExecutionHost::reserve_memory(limits::kMaxRegularExpressionBytes);
    if (translation.size() > kSmallProgramBytes ||
        !compile_program(translation, limits::kMaxRegularExpressionBytes / 3, is_longest)->ok())
      ExecutionHost::reserve_memory(kLargeCompilationBytes);
    program = compile_program(translation, limits::kMaxRegularExpressionBytes, is_longest);
  }
  // RE2's message ends with a part of the translation.
  if (!program->ok()) throw_invalid_pattern(split_once(program->error(), ':').first);
  auto compiled = std::make_shared<CompiledPattern>(std::string(pattern), mode, std::move(program),
                                                    translator.get_alternative_count(),
                                                    translator.get_largest_alternation());
  cache.add_pattern(compiled);
  return compiled;
}

// A set matches only with RE2's automaton, however often its state cache fills.
bool match_with_set(std::string_view subject, const RE2& program) {
  const size_t max_bytes =
      std::max(limits::kMaxRegularExpressionBytes, kSetBytesPerInstruction * program.ProgramSize());
  ExecutionHost::reserve_memory(std::max(kLargeCompilationBytes, max_bytes));
  RE2::Options options = program.options();
  options.set_max_mem(static_cast<int64_t>(max_bytes));
  RE2::Set set(options, RE2::UNANCHORED);
  RE2::Set::ErrorInfo error{RE2::Set::kNotCompiled};
  const bool is_match =
      set.Add(program.pattern(), nullptr) == 0 && set.Compile() && set.Match(subject, nullptr, &error);
  // No SqlException, which would be the command's result: whether a set is needed depends on a shared cache.
  if (error.kind != RE2::Set::kNoError) throw std::bad_alloc();
  return is_match;
}

// The automaton's time is linear between the resets of its state cache, and each reset checks for an
// interrupt. If they are frequent, RE2 would switch to an engine without hooks, so a set takes over instead.
// RE2 calls both hooks where an exception leaves the shared automaton valid.
bool match_interruptibly(std::string_view subject, const RE2& program) {
  struct AutomatonFailure : std::bad_alloc {};
  static thread_local bool is_matching = false;
  re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset&) {
    if (is_matching) ExecutionHost::check_interrupt();
  });
  re2::hooks::SetDFASearchFailureHook([](const re2::hooks::DFASearchFailure&) {
    if (is_matching) throw AutomatonFailure();
  });
  is_matching = true;
  const absl::Cleanup end_match = [] { is_matching = false; };
  try {
    return RE2::PartialMatch(subject, program);
  } catch (const AutomatonFailure&) {
    return match_with_set(subject, program);
  }
}

bool match_program(std::string_view subject, const RE2& program) {
  const size_t step_count = subject.size() * program.ProgramSize();
  const bool is_match = step_count > kMaxUninterruptibleSteps ? match_interruptibly(subject, program)
                                                              : RE2::PartialMatch(subject, program);
  if (step_count > kStepsBetweenInterruptChecks) ExecutionHost::check_interrupt();
  return is_match;
}

SqlException make_subject_size_error(size_t subject_bytes, size_t alternative_count) {
  return SqlException(
      Error{.sqlstate = sqlstate::kProgramLimitExceeded,
            .message = fmt::format(
                "a text of {} bytes exceeds the limit of {} for this regular expression with {} alternatives",
                subject_bytes, kMaxAlternativeSteps / alternative_count, alternative_count),
            .hint = fmt::format("Use at most {} alternatives, or put them in one group without a quantifier.",
                                kMaxAlternativeCount)});
}

bool match_pattern(std::string_view subject, const CompiledPattern& pattern, int split_depth) {
  if (pattern.alternative_count <= kMaxAlternativeCount ||
      subject.size() <= kMaxAlternativeSteps / pattern.alternative_count)
    return match_program(subject, *pattern.program);
  const auto& [offsets, operator_count] = pattern.largest_alternation;
  if (operator_count < kAlternativesPerPart || split_depth == kMaxSplitDepth)
    throw make_subject_size_error(subject.size(), pattern.alternative_count);
  // x(a|b)y matches if x(a)y or x(b)y does.
  const size_t alternative_count = offsets.size() - 1;
  const size_t part_size =
      std::max<size_t>(alternative_count * kAlternativesPerPart / (operator_count + 1), 1);
  for (size_t index = 0; index < alternative_count; index += part_size) {
    const size_t end_offset = offsets[std::min(index + part_size, alternative_count)] - 1;
    std::string part = pattern.text;
    part.erase(end_offset, offsets.back() - 1 - end_offset).erase(offsets[0], offsets[index] - offsets[0]);
    if (match_pattern(subject, *compile_pattern(part, pattern.mode), split_depth + 1)) return true;
  }
  return false;
}

}  // namespace

bool PatternOptions::apply_flag(char flag) {
  if (contains_character("ci", flag)) {
    ignores_case = flag == 'i';
  } else if (contains_character("mnpsw", flag)) {
    stops_at_newline = contains_character("mnp", flag);
    has_line_anchors = contains_character("mnw", flag);
  } else if (contains_character("tx", flag)) {
    is_expanded = flag == 'x';
  } else if (flag == 'q') {
    is_literal = true;
  } else {
    return false;
  }
  return true;
}

bool match_regular_expression(std::string_view subject, std::string_view pattern, PatternOptions options) {
  const bool is_subject_ascii = std::ranges::all_of(subject, absl::ascii_isascii);
  return match_pattern(subject, *compile_pattern(pattern, {options, is_subject_ascii}), /*split_depth=*/0);
}

void find_matches(std::string_view subject, std::string_view pattern, PatternOptions options, size_t offset,
                  absl::FunctionRef<bool(std::span<const std::string_view>)> visit) {
  const bool is_subject_ascii = std::ranges::all_of(subject, absl::ascii_isascii);
  const std::shared_ptr<CompiledPattern> compiled =
      compile_pattern(pattern, {options, is_subject_ascii, /*has_captures=*/true});
  const RE2& program = *compiled->program;
  // ProgramSize depends on RE2's version, and so must not decide a command's result.
  if (subject.size() * (pattern.size() + 1) > kMaxCapturingSteps) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format(
            "a text of {} bytes exceeds the limit of {} for extracting matches of this regular expression",
            subject.size(), kMaxCapturingSteps / (pattern.size() + 1)));
  }
  std::vector<re2::StringPiece> pieces(program.NumberOfCapturingGroups() + 1);
  std::vector<std::string_view> groups(pieces.size());
  while (offset <= subject.size() && program.Match(subject, offset, subject.size(), RE2::UNANCHORED,
                                                   pieces.data(), static_cast<int>(pieces.size()))) {
    std::ranges::transform(pieces, groups.begin(), [](re2::StringPiece piece) {
      return std::string_view(piece.data(), piece.size());
    });
    if (!visit(groups)) return;
    offset = groups.front().end() - subject.begin();
    if (groups.front().empty())
      offset += std::max<size_t>(get_text_prefix(subject.substr(offset), 1).size(), 1);
    ExecutionHost::check_interrupt();
  }
}

}  // namespace quorate::sql
