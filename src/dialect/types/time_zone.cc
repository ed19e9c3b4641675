#include "dialect/types/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <array>
#include <cmath>
#include <mutex>

#include "base/check.h"
#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

struct Region {
  const char* name;
  const char* hexadecimal_tzif;
};

// Defines kDataVersion and kRegions; see cmake/time_zones.cmake.
#include <time_zone_data.inc>

constexpr int32_t kSecondsPerHour = 3600;
constexpr int32_t kOffsetLimitHours = 168;  // PostgreSQL's.

thread_local TimeZone session_time_zone;

class EmbeddedSource : public ZoneInfoSource {
 public:
  explicit EmbeddedSource(const Region& region) : bytes_(absl::HexStringToBytes(region.hexadecimal_tzif)) {}

  size_t Read(void* output, size_t size) override {
    const size_t copied_size = bytes_.copy(static_cast<char*>(output), size);
    bytes_.erase(0, copied_size);
    return copied_size;
  }
  int Skip(size_t size) override {
    bytes_.erase(0, size);
    return 0;
  }

 private:
  std::string bytes_;
};

std::optional<int32_t> find_region(std::string_view name) {
  static const auto kIndexesByName = [] {
    absl::flat_hash_map<std::string, int32_t> indexes;
    for (const Region& region : kRegions) indexes.emplace(to_lower(region.name), &region - kRegions.data());
    return indexes;
  }();
  const auto entry = kIndexesByName.find(to_lower(name));
  return entry != kIndexesByName.end() ? std::optional(entry->second) : std::nullopt;
}

// Makes Abseil read the embedded database instead of the host's files.
[[gnu::constructor]] void install_embedded_source() {
  absl::time_internal::cctz_extension::zone_info_source_factory =
      [](const std::string& name, const auto& /*fallback*/) -> std::unique_ptr<ZoneInfoSource> {
    const std::optional<int32_t> index = find_region(name);
    return index ? std::make_unique<EmbeddedSource>(kRegions[*index]) : nullptr;
  };
}

absl::TimeZone get_region_rules(int32_t index) {
  static std::array<std::once_flag, kRegions.size()> load_flags;
  static std::array<absl::TimeZone, kRegions.size()> rules;
  std::call_once(load_flags[index],
                 [&] { QUORATE_CHECK(absl::LoadTimeZone(kRegions[index].name, &rules[index])); });
  return rules[index];
}

// The abbreviations of PostgreSQL's default set whose offset has never changed, in minutes east of UTC.
std::optional<int32_t> find_abbreviation(const std::string& name) {
  static const absl::flat_hash_map<std::string, int32_t> kOffsets = {
      {"Z", 0},       {"ZULU", 0},    {"UT", 0},       {"UTC", 0},    {"UCT", 0},      {"GMT", 0},
      {"WET", 0},     {"WETDST", 60}, {"BST", 60},     {"CET", 60},   {"MET", 60},     {"MEZ", 60},
      {"WAT", 60},    {"CEST", 120},  {"CETDST", 120}, {"MEST", 120}, {"MESZ", 120},   {"METDST", 120},
      {"EET", 120},   {"IST", 120},   {"SAST", 120},   {"EEST", 180}, {"EETDST", 180}, {"EAT", 180},
      {"PKT", 300},   {"NPT", 345},   {"MMT", 390},    {"ICT", 420},  {"HKT", 480},    {"AWST", 480},
      {"PHT", 480},   {"MYT", 480},   {"JST", 540},    {"KST", 540},  {"ACST", 570},   {"AEST", 600},
      {"ACDT", 630},  {"AEDT", 660},  {"NZST", 720},   {"NZDT", 780}, {"NDT", -150},   {"BRT", -180},
      {"ADT", -180},  {"NST", -210},  {"AST", -240},   {"EDT", -240}, {"EST", -300},   {"CDT", -300},
      {"CST", -360},  {"MDT", -360},  {"MST", -420},   {"PDT", -420}, {"PST", -480},   {"AKDT", -480},
      {"AKST", -540}, {"HST", -600}};
  const auto entry = kOffsets.find(name);
  return entry != kOffsets.end() ? std::optional(entry->second * 60) : std::nullopt;
}

// The offset that `name` last had in `rules` up to `time_s`, or else the first that it had.
std::optional<int32_t> find_used_abbreviation(const absl::TimeZone& rules, const std::string& name,
                                              int64_t time_s) {
  constexpr absl::CivilSecond kLastTransition(2040);
  std::optional<int32_t> offset_s;
  absl::TimeZone::CivilTransition transition;
  absl::Time time = absl::FromCivil(absl::CivilSecond(1), rules);
  while (true) {
    const absl::TimeZone::CivilInfo info = rules.At(time);
    if (info.zone_abbr == name && (!offset_s || absl::ToUnixSeconds(time) <= time_s)) offset_s = info.offset;
    if (!rules.NextTransition(time, &transition) || transition.to > kLastTransition) return offset_s;
    // The local time after a transition is unique or repeated, and `trans` is the transition in both cases.
    time = std::max(rules.At(transition.to).trans, time + absl::Seconds(1));
  }
}

std::optional<int32_t> parse_hour_offset(std::string_view text) {
  double hours = 0;
  consume_prefix(text, "+");
  if (!parse_number(text, hours) || !(std::abs(hours) < kOffsetLimitHours)) return std::nullopt;
  return static_cast<int32_t>(hours * kSecondsPerHour);
}

std::optional<int32_t> parse_posix_offset(std::string_view text) {
  static const RE2 kSyntax(R"((?:<[-+:\w]{0,32}>|[A-Za-z]{0,32})([-+]?)(\d{1,3}(?::[0-5]?\d){0,2}))");
  std::string sign;
  std::string fields;
  if (!RE2::FullMatch(text, kSyntax, &sign, &fields)) return std::nullopt;
  int32_t offset_s = 0;
  int32_t unit_s = kSecondsPerHour;
  for (std::string_view rest = fields; !rest.empty(); rest = split_once(rest, ':').second, unit_s /= 60)
    offset_s += std::stoi(std::string(rest)) * unit_s;
  if (offset_s >= kOffsetLimitHours * kSecondsPerHour) return std::nullopt;
  return sign == "-" ? offset_s : -offset_s;
}

}  // namespace

std::optional<TimeZone> TimeZone::parse_name(std::string_view name, std::string* canonical_name) {
  TimeZone zone;
  if (const std::optional<int32_t> index = find_region(name)) {
    std::string_view region_name = kRegions[*index].name;
    if (canonical_name != nullptr) *canonical_name = region_name;
    consume_prefix(region_name, "Etc/");
    if (region_name != "UTC" && region_name != "GMT") zone.region_index_ = *index;
  } else if (const std::optional<int32_t> offset_s = parse_hour_offset(name)) {
    zone.fixed_offset_s_ = *offset_s;
    if (canonical_name != nullptr) *canonical_name = format_fixed_zone_name(*offset_s);
  } else if (const std::optional<int32_t> posix_offset_s = parse_posix_offset(name)) {
    zone.fixed_offset_s_ = *posix_offset_s;
    if (canonical_name != nullptr) *canonical_name = to_upper(name);
  } else {
    return std::nullopt;
  }
  return zone;
}

std::optional<TimeZone> TimeZone::parse_specification(std::string_view name, TimeZone session_zone,
                                                      int64_t time_s, bool is_local_time) {
  const std::string upper_name = to_upper(name);
  const auto find_in_region = [&](TimeZone region) {
    return find_used_abbreviation(get_region_rules(region.region_index_), upper_name,
                                  time_s - (is_local_time ? region.get_offset_at_local(time_s) : 0));
  };
  std::optional<int32_t> offset_s;
  if (session_zone.region_index_ >= 0 && name.size() < 6 && name.find('/') == std::string_view::npos)
    offset_s = find_in_region(session_zone);
  if (!offset_s) offset_s = find_abbreviation(upper_name);
  // PostgreSQL reads this abbreviation as the region that uses it.
  if (!offset_s && upper_name == "MSK") offset_s = find_in_region(*parse_name("Europe/Moscow"));
  if (!offset_s && find_region(name)) return parse_name(name);
  if (!offset_s) offset_s = parse_posix_offset(name);
  return offset_s ? std::optional(make_fixed(*offset_s)) : std::nullopt;
}

std::string TimeZone::get_abbreviation(int64_t unix_time_s) const {
  if (region_index_ >= 0)
    return get_region_rules(region_index_).At(absl::FromUnixSeconds(unix_time_s)).zone_abbr;
  return is_utc() ? "UTC" : format_utc_offset(fixed_offset_s_);
}

int32_t TimeZone::get_offset_at_utc(int64_t unix_time_s) const {
  if (region_index_ < 0) return fixed_offset_s_;
  return get_region_rules(region_index_).At(absl::FromUnixSeconds(unix_time_s)).offset;
}

int32_t TimeZone::get_offset_at_local(int64_t local_time_s) const {
  if (region_index_ < 0) return fixed_offset_s_;
  const auto candidates = get_region_rules(region_index_).At(absl::CivilSecond() + local_time_s);
  const bool is_repeated = candidates.kind == absl::TimeZone::TimeInfo::REPEATED;
  return static_cast<int32_t>(local_time_s -
                              absl::ToUnixSeconds(is_repeated ? candidates.post : candidates.pre));
}

std::string format_utc_offset(int32_t offset_s) {
  const int32_t magnitude = std::abs(offset_s);
  std::string text = fmt::format("{}{:02}", offset_s < 0 ? '-' : '+', magnitude / kSecondsPerHour);
  if (magnitude % kSecondsPerHour != 0) text += fmt::format(":{:02}", magnitude / 60 % 60);
  if (magnitude % 60 != 0) text += fmt::format(":{:02}", magnitude % 60);
  return text;
}

std::string format_fixed_zone_name(int32_t offset_s) {
  const std::string offset = format_utc_offset(offset_s);
  return fmt::format("<{}>{}{}", offset, offset_s < 0 ? '+' : '-', offset.substr(1));
}

std::string_view get_time_zone_data_version() {
  return kDataVersion;
}

TimeZone get_session_time_zone() {
  return session_time_zone;
}

TimeZoneScope::TimeZoneScope(std::string_view name) : previous_zone_(session_time_zone) {
  const bool has_other_date_order = name.ends_with(kOtherDateOrderSuffix);
  if (has_other_date_order) name.remove_suffix(kOtherDateOrderSuffix.size());
  const std::optional<TimeZone> zone = name.empty() ? TimeZone() : TimeZone::parse_name(name);
  if (!zone) {
    throw SqlException(sqlstate::kInvalidTimeZoneDisplacementValue,
                       fmt::format("time zone {} not recognized", quote_for_message(name)));
  }
  session_time_zone = *zone;
  session_time_zone.has_other_date_order_ = has_other_date_order;
}

TimeZoneScope::~TimeZoneScope() {
  session_time_zone = previous_zone_;
}

}  // namespace quorate::sql
