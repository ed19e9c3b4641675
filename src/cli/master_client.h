#pragma once

#include "cli/admin_connection.h"

namespace quorate::cli {

// Runs a statement as the user `admin` on whichever node is the master. Not thread-safe.
class MasterClient {
 public:
  MasterClient(const ClusterConfig& config, TimePoint deadline) : config_(config), deadline_(deadline) {}

  // Returns the name of the master. Throws SqlException (57P03) if there is none.
  std::string find_master() const;

  // Makes one attempt on the node `master`, and returns the first value of the result. Throws SqlException:
  // 57P03 if the statement was not sent, 40003 if no reply came before the deadline or another master, 28000
  // if the login was refused, and otherwise the node's error.
  std::string execute_statement(const std::string& master, const std::string& statement,
                                const std::vector<std::string>& parameters) const;

 private:
  void wait_for_result(PGconn* connection, const std::string& master) const;

  const ClusterConfig& config_;
  const TimePoint deadline_;
};

}  // namespace quorate::cli
