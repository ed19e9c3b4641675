#include "pgwire/session/cluster_functions.h"

#include <spdlog/spdlog.h>

#include "base/config_name.h"
#include "pgwire/errors.h"
#include "pgwire/session/session_statements.h"

namespace quorate::pgwire {
namespace {

// Throws ConfigError.
node::ClusterChange parse_change(const std::string& function, const std::vector<sql::Value>& arguments) {
  if (std::ranges::count(arguments, sql::Value(sql::Null{})) != 0) {
    throw SqlException(sqlstate::kNullValueNotAllowed, fmt::format("an argument of {} is NULL", function));
  }
  const auto get_text = [&](size_t index) { return std::get<std::string>(arguments.at(index)); };
  if (function == "quorate_transfer_master") {
    return node::TransferMaster{arguments.empty() ? std::nullopt : std::optional(parse_name(get_text(0)))};
  }
  if (function == "quorate_remove_node") return consensus::RemoveNode{parse_name(get_text(0))};
  NodeConfig config;
  config.name = parse_name(get_text(0));
  config.site = parse_name(get_text(1));
  config.sql_address = parse_address(get_text(2));
  config.peer_address = parse_address(get_text(3));
  config.http_address = parse_address(get_text(4));
  config.is_voter = arguments.at(5) == sql::Value(int64_t{1});
  if (function == "quorate_set_node") return consensus::SetNode{std::move(config)};
  return consensus::AddNode{std::move(config)};
}

node::ClusterChange read_change(const sql::SessionFunctionDetails& call, const Portal& portal) {
  try {
    return parse_change(call.function, get_function_arguments(call, portal));
  } catch (const ConfigError& error) {
    throw SqlException(sqlstate::kDataException, error.what());
  }
}

}  // namespace

bool is_cluster_function(const sql::ParsedStatement& parsed) {
  const auto* call = std::get_if<sql::SessionFunctionDetails>(&parsed.details);
  return call != nullptr && call->function.starts_with("quorate_");
}

Task<> run_cluster_function(SessionContext& context, Portal& portal) {
  const auto& call = std::get<sql::SessionFunctionDetails>(portal.statement->parsed.details);
  node::SnapshotRequest request = context.make_snapshot_request();
  request.is_linearizable = true;  // A revoked role must not authorize a change.
  const std::optional<sql::User> user = co_await context.client.find_user(request, context.user);
  if (!user || user->role != sql::Role::kAdmin || user->generation != context.account.user.generation) {
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       fmt::format("permission denied: {} needs the role admin", call.function));
  }
  node::ClusterChange change = read_change(call, portal);
  std::string node_name = co_await context.client.change_cluster(std::move(change), request.interrupt);
  spdlog::info("{} by user {:?} has finished for node {}", call.function, context.user, node_name);
  set_function_result(portal, std::move(node_name));
}

}  // namespace quorate::pgwire
