#pragma once

#include <deque>
#include <map>

#include "consensus/context.h"
#include "consensus/fetch_client.h"

namespace quorate::consensus {

// Asks the master for read indexes. A request names the latest read, and its reply serves all reads up
// to that one: they all began before the request was first sent. They complete once this node's commit index
// has reached the reply's. If a later master has a shorter log, its own reply brings a lower index.
// A non-voter asks through a proxy, a voter of its site that treats the request as a read of its own. So
// non-voters add no requests to the master or between sites.
class ReadClient {
 public:
  ReadClient(Context& context, const FetchClient& fetch_client)
      : context_(context), fetch_client_(fetch_client) {}

  ReadId add_read() { return ++latest_; }
  bool has_pending_reads() const { return completed_ != latest_; }
  // Of the last read that has completed.
  std::optional<Index> get_last_read_index() const { return last_read_index_; }
  void on_request(NodeId from, Incarnation incarnation, const ReadIndexRequest& request);
  void on_reply(const ReadIndexReply& reply);
  // Call after the commit index has been updated and any acknowledgement sent.
  void run_timers();

 private:
  struct ProxiedRequest {
    ReadId read_id;
    NodeId requester;
    Incarnation incarnation;
    uint64_t request_id = 0;
  };

  void complete_reads();
  TimePoint get_next_request_time() const;
  NodeId choose_receiver();

  Context& context_;
  const FetchClient& fetch_client_;
  ReadId latest_;
  ReadId requested_;
  ReadId answered_;
  ReadId completed_;
  std::optional<Index> last_read_index_;
  std::map<Index, ReadId> uncommitted_replies_;
  Term request_term_;
  TimePoint request_time_;
  TimePoint progress_time_;  // Of the last reply, or of the first request after all were answered.
  TimePoint proxy_bypass_end_;
  std::deque<ProxiedRequest> proxied_requests_;
};

}  // namespace quorate::consensus
