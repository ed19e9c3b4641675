#include "pgwire/auth/login.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>

#include "base/descriptor_shares.h"
#include "base/loopback.h"
#include "base/memory/memory_shares.h"
#include "pgwire/protocol/message_reader.h"
#include "pgwire/protocol/message_writer.h"

namespace quorate::pgwire {
namespace {

namespace asio = boost::asio;

constexpr size_t kNonceBytes = 18;
constexpr uint32_t kMaxProcessId = std::numeric_limits<int32_t>::max();

// The client has closed the connection, or cannot be sent an error.
struct Disconnection {};

CancelKey make_cancel_key(node::ConnectionId connection_id) {
  // With it, the sessions of different nodes almost never share a process ID.
  static const uint32_t kOffset = MessageReader(make_random_bytes(sizeof(uint32_t))).read_uint32();
  return {static_cast<uint32_t>((connection_id + kOffset) % kMaxProcessId),
          MessageReader(make_random_bytes(sizeof(uint32_t))).read_uint32()};
}

void append_protocol_negotiation(std::string& output, const StartupMessage& startup) {
  if (startup.minor_version == 0 && startup.protocol_extensions.empty()) return;
  constexpr uint32_t kVersion = 3 << 16;
  MessageWriter message(output, 'v');
  message.add_int32(kVersion).add_int32(startup.protocol_extensions.size());
  for (const std::string& name : startup.protocol_extensions) message.add_string(name);
  message.finish();
}

// It reads no byte beyond the packet that it needs, so plaintext cannot be injected ahead of the handshake.
class Login : public std::enable_shared_from_this<Login> {
 public:
  Login(LoginResources& resources, EventLoop& loop, TcpSocket socket)
      : resources_(resources),
        mailbox_(loop.get_mailbox()),
        tcp_socket_(std::move(socket)),
        socket_(tcp_socket_.native_handle()),
        timer_(loop.get_io_context(), limits::kLoginTimeout),
        client_(resources.database, 0, mailbox_, event_, [this] { event_.notify(); }) {}

  // The timer's handler owns the Login, which so ends at the timeout or when run_login cancels the timer.
  void start() {
    timer_.async_wait([self = shared_from_this()](const boost::system::error_code& /*error*/) {});
    task_.emplace(run_login());
  }

 private:
  Task<> run_login() {
    try {
      std::optional<Error> error;
      try {
        co_await admit_client();
      } catch (const SqlException& exception) {
        error = exception.get_error();
      } catch (const FatalError& fatal) {
        error = fatal.error;
      }
      if (error) {
        append_error(output_, *error, Severity::kFatal);
        co_await send_output();
      }
    } catch (const Disconnection&) {
      spdlog::debug("a client disconnected during login");
    } catch (const boost::system::system_error& error) {
      spdlog::debug("a client's socket failed during login: {}", error.what());
    }
    timer_.cancel();
  }

  Task<> admit_client() {
    const StartupPacket packet = co_await negotiate_encryption();
    if (const auto* key = std::get_if<CancelKey>(&packet)) co_return co_await deliver_cancel_request(*key);
    const auto& startup = std::get<StartupMessage>(packet);
    if (!socket_.has_tls() && !resources_.allow_plaintext_clients &&
        !is_loopback(tcp_socket_.remote_endpoint().address())) {
      throw FatalError(sqlstate::kInvalidAuthorizationSpecification,
                       "a client that is not on loopback must use TLS (see allow_plaintext_clients)");
    }
    append_protocol_negotiation(output_, startup);
    CheckedAccount account = co_await authenticate(startup.user);

    const bool is_own_database = startup.database == resources_.database_name;
    if (!is_own_database && startup.database != kMaintenanceDatabase) {
      throw FatalError(
          Error{.sqlstate = sqlstate::kInvalidCatalogName,
                .message = fmt::format("database \"{}\" does not exist", startup.database),
                .hint = fmt::format("This cluster's database is \"{}\".", resources_.database_name)});
    }
    ConnectionCount::Reference count_reference = resources_.session_count.acquire();
    const size_t max_session_count =
        std::min(get_memory_shares().max_connection_count, get_descriptor_shares().session_count);
    if (resources_.session_count.get_value() > max_session_count) {
      throw FatalError(
          sqlstate::kTooManyConnections,
          fmt::format("too many clients: the limit is {} (set by memory_limit and the limit on open files)",
                      max_session_count));
    }
    const node::ConnectionId connection_id = ++resources_.last_connection_id;
    ClientIdentity identity{connection_id,      make_cancel_key(connection_id),
                            startup.user,       Settings(startup.user, startup.settings),
                            std::move(account), !is_own_database};
    co_await send_output();
    resources_.on_login({{tcp_socket_.release(), "release"},
                         std::move(socket_),
                         std::move(identity),
                         std::move(count_reference)});
  }

  // Returns a CancelKey or a StartupMessage.
  Task<StartupPacket> negotiate_encryption() {
    // A client may ask once for each kind of encryption.
    for (int request_count = 0; request_count <= 2; ++request_count) {
      StartupPacket packet = parse_startup_packet(co_await read_sized_body());
      const bool is_tls_request = std::holds_alternative<TlsRequest>(packet);
      if (!is_tls_request && !std::holds_alternative<GssEncryptionRequest>(packet)) co_return packet;
      if (socket_.has_tls()) break;
      const bool is_accepted = is_tls_request && resources_.tls_context;
      output_ = is_accepted ? "S" : "N";
      co_await send_output();
      if (is_accepted) co_await run_handshake();
    }
    throw FatalError(sqlstate::kProtocolViolation, "repeated encryption request");
  }

  Task<> run_handshake() {
    using Status = ClientSocket::HandshakeStatus;
    socket_.start_tls(*resources_.tls_context);
    for (Status status = socket_.continue_handshake(); status != Status::kDone;
         status = socket_.continue_handshake()) {
      if (status == Status::kFailed) throw Disconnection();
      co_await wait_for_socket(status == Status::kNeedsRead ? TcpSocket::wait_read : TcpSocket::wait_write);
    }
  }

  Task<CheckedAccount> authenticate(const std::string& user_name) {
    const std::string channel_binding = socket_.get_channel_binding();
    const auto mechanisms = ScramExchange::list_mechanisms(!channel_binding.empty());
    std::string mechanism_list;
    for (const std::string_view mechanism : mechanisms) mechanism_list.append(mechanism).push_back('\0');
    append_authentication(output_, AuthenticationCode::kSasl, mechanism_list + '\0');
    co_await send_output();

    const std::string first_message = co_await read_password_message();
    CheckedAccount account{.name = user_name, .schema_version = resources_.database.get_schema_version()};
    // Only a linearizable snapshot is sure to have the newest password.
    node::SnapshotRequest request{.is_linearizable = true,
                                  .interrupt = client_.make_interrupt(timer_.expiry())};
    const std::optional<sql::User> user = co_await client_.find_user(std::move(request), user_name);
    if (user) account.user = *user;
    ScramExchange exchange(resources_.credentials->get_verifier(user_name, user), channel_binding,
                           absl::Base64Escape(make_random_bytes(kNonceBytes)));
    MessageReader reader(first_message);
    const std::string_view mechanism = reader.read_string();
    const std::string_view client_first = reader.read_bytes(reader.read_uint32());
    reader.check_at_end();
    append_authentication(output_, AuthenticationCode::kSaslContinue,
                          exchange.handle_first_message(mechanism, client_first));
    co_await send_output();

    const auto server_final = exchange.handle_final_message(co_await read_password_message());
    if (!server_final) throw make_authentication_error(user_name);
    append_authentication(output_, AuthenticationCode::kSaslFinal, *server_final);
    co_return account;
  }

  Task<std::string> read_password_message() {
    const std::string type = co_await read_bytes(1);
    if (type[0] != static_cast<char>(MessageType::kPassword)) {
      throw FatalError(sqlstate::kProtocolViolation, "expected a SASL response");
    }
    co_return co_await read_sized_body();
  }

  Task<std::string> read_sized_body() {
    const std::string header = co_await read_bytes(sizeof(uint32_t));
    const uint32_t length = MessageReader(header).read_uint32();
    if (length < sizeof length || length > limits::kMaxLoginMessageBytes) {
      throw FatalError(sqlstate::kProtocolViolation, fmt::format("invalid login message length {}", length));
    }
    co_return co_await read_bytes(length - sizeof length);
  }

  Task<std::string> read_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size;) {
      const std::optional<size_t> byte_count = socket_.read_some(std::span(bytes).subspan(offset));
      if (!byte_count) throw Disconnection();
      if (*byte_count == 0) co_await wait_for_socket(TcpSocket::wait_read);
      offset += *byte_count;
    }
    co_return bytes;
  }

  Task<> send_output() {
    while (!output_.empty()) {
      const std::optional<size_t> byte_count = socket_.write_some(output_);
      if (!byte_count) throw Disconnection();
      if (*byte_count == 0) co_await wait_for_socket(TcpSocket::wait_write);
      output_.erase(0, *byte_count);
    }
  }

  // The callback must run on this thread. It does nothing once the Login has ended.
  Callback<> make_resume_callback() {
    return [login = weak_from_this()] {
      if (const std::shared_ptr<Login> self = login.lock()) self->event_.notify();
    };
  }

  Event::Awaiter wait_for_socket(TcpSocket::wait_type type) {
    tcp_socket_.async_wait(
        type, [callback = make_resume_callback()](const boost::system::error_code&) mutable { callback(); });
    return event_.wait();
  }

  // The client waits for this socket to close, and may then send a statement that must not be cancelled.
  Event::Awaiter deliver_cancel_request(CancelKey key) {
    resources_.on_cancel_request(key, [mailbox = mailbox_, callback = make_resume_callback()]() mutable {
      mailbox->post(std::move(callback));
    });
    return event_.wait();
  }

  LoginResources& resources_;
  std::shared_ptr<CallbackMailbox> mailbox_;
  ConnectionCount::Reference count_reference_ = resources_.login_count.acquire();
  TcpSocket tcp_socket_;  // For waiting.
  ClientSocket socket_;
  asio::steady_timer timer_;
  Event event_;
  DatabaseClient client_;
  std::string output_;
  std::optional<Task<>> task_;
};

}  // namespace

void start_login(LoginResources& resources, EventLoop& loop, TcpSocket socket) {
  if (resources.login_count.get_value() >= get_memory_shares().max_connection_count) return;
  boost::system::error_code error;
  if (socket.set_option(asio::ip::tcp::no_delay(true), error)) return;
  if (socket.set_option(TcpSocket::keep_alive(true), error)) return;
  if (socket.non_blocking(true, error)) return;
  std::make_shared<Login>(resources, loop, std::move(socket))->start();
}

}  // namespace quorate::pgwire
