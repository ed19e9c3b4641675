#include "cli/master_client.h"

#include <poll.h>

#include <algorithm>

#include "base/sqlstate.h"
#include "cli/cluster_view.h"

namespace quorate::cli {
namespace {

constexpr int kMasterCheckIntervalMs = 1000;
// The node's own timeout comes first, since its error says how far the change has got.
constexpr Duration kReplyGracePeriod = std::chrono::seconds(2);

}  // namespace

std::string MasterClient::find_master() const {
  const ClusterView view = fetch_cluster_view(config_);
  if (const node::Status* master = view.find_master()) return master->name;
  throw SqlException(sqlstate::kCannotConnectNow,
                     fmt::format("no node of the cluster file is the master; {} of {} answer",
                                 view.statuses.size(), config_.nodes.size()));
}

void MasterClient::wait_for_result(PGconn* connection, const std::string& master) const {
  while (PQisBusy(connection) != 0) {
    pollfd socket{.fd = PQsocket(connection), .events = POLLIN};
    if (poll(&socket, 1, kMasterCheckIntervalMs) > 0) {
      if (PQconsumeInput(connection) == 0) {
        throw_connection_error(sqlstate::kStatementCompletionUnknown, connection);
      }
      continue;
    }
    const ClusterView view = fetch_cluster_view(config_);
    const node::Status* current_master = view.find_master();
    if (Clock::now() > deadline_ + kReplyGracePeriod ||
        (current_master != nullptr && current_master->name != master)) {
      throw SqlException(sqlstate::kStatementCompletionUnknown, fmt::format("node {} did not reply", master));
    }
  }
}

std::string MasterClient::execute_statement(const std::string& master, const std::string& statement,
                                            const std::vector<std::string>& parameters) const {
  const AdminConnection connection =
      open_admin_connection(config_, config_.get_node(master), deadline_ - Clock::now());
  std::vector<const char*> values(parameters.size());
  std::ranges::transform(parameters, values.begin(), &std::string::c_str);
  if (PQsendQueryParams(connection.get(), statement.c_str(), static_cast<int>(values.size()), nullptr,
                        values.data(), nullptr, nullptr, 0) == 0) {
    throw_connection_error(sqlstate::kStatementCompletionUnknown, connection.get());
  }
  wait_for_result(connection.get(), master);
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection.get()), PQclear);
  if (PQntuples(result.get()) == 1) return PQgetvalue(result.get(), 0, 0);
  const char* error_code = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  if (error_code == nullptr) throw_connection_error(sqlstate::kStatementCompletionUnknown, connection.get());
  throw SqlException(Error{error_code, PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY)});
}

}  // namespace quorate::cli
