#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <utility>  // Boost 1.81's Asio omits it.

#include "base/thread.h"
#include "pgwire/server/callback_mailbox.h"

namespace quorate::pgwire {

// A thread with its own io_context and mailbox.
class EventLoop {
 public:
  explicit EventLoop(std::string thread_name)
      : thread_(start_thread(std::move(thread_name), [this] { io_context_.run(); })) {}
  ~EventLoop() { join(); }

  boost::asio::io_context& get_io_context() { return io_context_; }
  const std::shared_ptr<CallbackMailbox>& get_mailbox() const { return mailbox_; }

  // Ends the thread. No handler or task runs afterwards.
  void join() {
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
    mailbox_->close();
  }

 private:
  boost::asio::io_context io_context_{/*concurrency_hint=*/1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{io_context_.get_executor()};
  std::shared_ptr<CallbackMailbox> mailbox_ = std::make_shared<CallbackMailbox>(
      [this] { boost::asio::post(io_context_, [this] { mailbox_->run_tasks(); }); });
  std::jthread thread_;
};

}  // namespace quorate::pgwire
