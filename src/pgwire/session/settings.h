// A connection's run-time parameters.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/limits.h"
#include "base/priority.h"
#include "dialect/types/interval_style.h"

namespace quorate::pgwire {

inline constexpr std::string_view kCommitIndexSetting = "quorate.commit_index";
inline constexpr std::string_view kRequestIdSetting = "quorate.request_id";

// Throws SqlException unless `text` is high, normal or low.
Priority parse_priority(std::string_view text);

struct SettingValues {
  Priority priority = Priority::kNormal;
  bool is_linearizable = true;
  Index min_commit_index;
  std::string request_id;
  std::string time_zone;  // For sql::TimeZoneScope. Its name is empty for UTC.
  // With the user's name for $user. Empty if every name is in public, or must be qualified.
  std::string search_path;
  bool is_search_path_default = true;  // It is "$user", public. `search_path` is then empty.
  size_t search_path_hash = 0;
  std::chrono::milliseconds statement_timeout{0};  // 0 is no timeout.
  std::chrono::milliseconds lock_timeout{0};
  std::chrono::milliseconds tcp_user_timeout{0};
  std::chrono::milliseconds idle_in_transaction_timeout = limits::kDefaultIdleInTransactionTimeout;
  std::optional<uint64_t> stepped_change_threshold = 4 * kMiB;  // In bytes of a table.
  sql::IntervalStyle interval_style = sql::IntervalStyle::kPostgres;
  bool is_read_only_by_default = false;
  std::optional<bool> is_transaction_read_only;
  // The text of each setting that has been set, by its name in lower case. It lacks the two that clients set
  // for each command, `min_commit_index` and `request_id`, so that their changes share it.
  using Texts = std::map<std::string, std::string, std::less<>>;
  std::shared_ptr<const Texts> texts;

  bool is_read_only() const { return is_transaction_read_only.value_or(is_read_only_by_default); }
};

using NameValuePairs = std::vector<std::pair<std::string, std::string>>;

// Changes are transactional, as in PostgreSQL. Names are case-insensitive. Errors are SqlException.
class Settings {
 public:
  // Immutable values, so a copy is a savepoint.
  struct State {
    std::shared_ptr<const SettingValues> session;  // In effect after a commit.
    std::shared_ptr<const SettingValues> current;  // `session` with the SET LOCAL changes.
  };

  // `startup_values` also become the values that RESET restores.
  Settings(const std::string& user, const NameValuePairs& startup_values);

  const SettingValues& get_values() const { return *state_.current; }

  // Returns the name as PostgreSQL capitalizes it, and the value. The caller answers kCommitIndexSetting.
  std::optional<std::pair<std::string, std::string>> find(std::string_view name) const;
  NameValuePairs list_all(bool includes_custom = false) const;

  // Resets the setting if `value` is absent.
  void set(std::string_view name, std::optional<std::string_view> value, bool is_local);
  void reset_all();

  bool has_session_changes() const { return state_.session != committed_; }
  void begin_block();
  void commit();
  void roll_back();
  const State& get_state() const { return state_; }
  // Keeps the request ID, which belongs to the whole transaction.
  void restore_state(const State& state);
  // For RELEASE: unlike other settings, the access mode ends with its savepoint.
  void restore_access_mode(const State& state);

  // Appends a ParameterStatus for each reported setting that changed since the last call.
  void append_changes(std::string& output);

 private:
  void fix_access_mode();
  void add_custom_key(const std::string& key);

  std::shared_ptr<const SettingValues> defaults_;
  std::shared_ptr<const SettingValues> committed_;
  std::shared_ptr<const SettingValues> reported_;  // Null before the first report.
  State state_;
  // The application's own settings that `set` has named. As in PostgreSQL, each stays defined for the rest of
  // the session, and is empty while it has no value.
  std::set<std::string> custom_keys_;
  size_t custom_key_bytes_ = 0;
  bool is_in_block_ = false;
};

[[noreturn]] void throw_unknown_setting(std::string_view name);

}  // namespace quorate::pgwire
