#include "http/status_json.h"

#include <boost/json.hpp>

namespace quorate::http {
namespace {

namespace json = boost::json;

// Call `visit(key, field)` for each field, so that formatting and parsing share one list of keys.
template <typename Visit>
void visit_fields(node::MemberStatus& member, Visit visit) {
  visit("name", member.name);
  visit("site", member.site);
  visit("voter", member.is_voter);
  visit("round_trip_ms", member.round_trip_ms);
  visit("voted_index", member.voted_index);
}

template <typename Visit>
void visit_fields(node::Status& status, Visit visit) {
  visit("name", status.name);
  visit("site", status.site);
  visit("version", status.version);
  visit("role", status.role);
  visit("term", status.term);
  visit("master", status.master);
  visit("commit_index", status.commit_index);
  visit("applied_index", status.applied_index);
  visit("checkpoint_index", status.checkpoint_index);
  visit("pending_job_count", status.pending_job_count);
  visit("can_serve", status.can_serve);
  visit("can_vote", status.can_vote);
  visit("failure_count", status.failure_count);
  visit("failing_repeatedly", status.is_failing_repeatedly);
  visit("wait_reason", status.wait_reason);
  visit("alarm", status.alarm);
  visit("members", status.members);
}

template <typename T>
concept Record = std::same_as<T, node::Status> || std::same_as<T, node::MemberStatus>;
template <typename T>
concept Counter = std::same_as<T, Index> || std::same_as<T, Term>;
template <typename T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
json::value convert_to_json(T& value) {
  if constexpr (Record<T>) {
    json::object object;
    visit_fields(value, [&](const char* key, auto& field) { object[key] = convert_to_json(field); });
    return object;
  } else if constexpr (Vector<T>) {
    json::array array;
    for (auto& element : value) array.push_back(convert_to_json(element));
    return array;
  } else if constexpr (Optional<T>) {
    return value ? convert_to_json(*value) : json::value(nullptr);
  } else if constexpr (Counter<T>) {
    return value.value;
  } else {
    return json::value_from(value);
  }
}

template <typename T>
void assign_from_json(const json::value& source, T& value) {
  if constexpr (Record<T>) {
    // An older node omits the optional fields that it does not know.
    visit_fields(value, [&]<typename Field>(const char* key, Field& field) {
      if (!Optional<Field> || source.as_object().contains(key)) assign_from_json(source.at(key), field);
    });
  } else if constexpr (Vector<T>) {
    for (const json::value& element : source.as_array()) assign_from_json(element, value.emplace_back());
  } else if constexpr (Optional<T>) {
    if (!source.is_null()) assign_from_json(source, value.emplace());
  } else if constexpr (Counter<T>) {
    assign_from_json(source, value.value);
  } else {
    value = json::value_to<T>(source);
  }
}

}  // namespace

std::string format_status(const node::Status& status) {
  node::Status copy = status;
  return json::serialize(convert_to_json(copy)) + "\n";
}

std::optional<node::Status> parse_status(std::string_view text) {
  try {
    node::Status status;
    assign_from_json(json::parse(text), status);
    return status;
  } catch (const std::exception&) {  // Boost.JSON throws several unrelated types.
    return std::nullopt;
  }
}

}  // namespace quorate::http
