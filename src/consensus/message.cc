#include "consensus/message.h"

#include "base/codec.h"

namespace quorate::consensus {
namespace {

constexpr uint32_t kProtocolVersion = 6;
// Leaves room for arithmetic on terms, indexes and incarnations.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

void check_message(bool condition, const char* violation) {
  if (!condition) throw DecodeError(fmt::format("invalid consensus message: {}", violation));
}

void validate_shape(const LogShape& shape, Term message_term) {
  LogPosition previous = shape.start;
  for (const LogPosition& start : shape.term_starts) {
    check_message(start.index > previous.index && start.term >= previous.term,
                  "term starts are out of order");
    previous = start;
  }
  check_message(shape.end.index >= previous.index && shape.end.term == previous.term,
                "log end does not follow the last term start");
  check_message(shape.end.term <= message_term && shape.end.index.value < kMaxCounter,
                "log end is out of range");
}

void validate_batches(const std::vector<Batch>& batches, Term previous_term, Term message_term) {
  const Batch* previous = nullptr;
  for (const Batch& batch : batches) {
    check_message(batch.commit_index < batch.first_index && batch.first_index <= batch.last_index &&
                      batch.last_index.value < kMaxCounter,
                  "batch indexes are out of order");
    check_message(previous == nullptr || batch.first_index == previous->last_index + 1, "batches have a gap");
    check_message(previous_term <= batch.term && batch.term <= message_term, "batch terms are out of order");
    if (batch.kind == BatchKind::kMembership) {
      check_message(batch.first_index == batch.last_index, "membership batch has several indexes");
      decode_membership_record(*batch.payload);
    } else {
      check_message(batch.kind == BatchKind::kCommands, "batch kind is unknown");
      check_message(batch.term == previous_term, "term does not start with a membership batch");
    }
    previous_term = batch.term;
    previous = &batch;
  }
}

void validate_memberships(const std::vector<Membership>& memberships) {
  check_message(memberships.size() == 1 || memberships.size() == 2, "membership count is not 1 or 2");
  for (const Membership& membership : memberships) {
    check_message(!find_membership_error(membership, /*allow_single_site=*/true), "membership is invalid");
  }
}

void validate_refusal(const std::optional<Refusal>& refusal) {
  check_message(!refusal || (refusal->batch_first_index.value > 0 &&
                             refusal->batch_first_index <= refusal->command.index),
                "refused command is outside its batch");
}

void validate_message(const Message& message) {
  const Term term = message.term;
  check_message(term.value < kMaxCounter && message.incarnation.value < kMaxCounter,
                "term or incarnation is out of range");
  std::visit(Overloaded{
                 [&](const Append& body) { validate_batches(body.batches, body.previous_term, term); },
                 [&](const FetchReply& body) { validate_batches(body.batches, body.previous_term, term); },
                 [&](const ProbeReply& body) { validate_shape(body.log, term); },
                 [&](const FetchRequest& body) { validate_shape(body.log, term); },
                 [&](const VoteRequest& body) { validate_shape(body.log, term); },
                 [&](const RecoveryReply& body) {
                   validate_shape(body.log, term);
                   validate_memberships(body.memberships);
                 },
                 [](const Resignation& body) { validate_refusal(body.dropped); },
                 [](const Acknowledgement& body) { validate_refusal(body.refusal); },
                 [](const auto&) {},
             },
             message.body);
}

}  // namespace

Message make_replay_notice(LogPosition log_end, const Batch& membership_batch) {
  MembershipRecord record = decode_membership_record(*membership_batch.payload);
  ReplayNotice notice{
      log_end, {membership_batch.last_index, membership_batch.term}, std::move(record.resumptions)};
  for (const Member& member : record.membership.members) notice.member_ids.push_back(member.id);
  return {.cluster_id = record.cluster_id, .body = std::move(notice)};
}

bool uses_replication_channel(const Message& message) {
  return std::holds_alternative<Append>(message.body) || std::holds_alternative<Probe>(message.body) ||
         std::holds_alternative<FetchReply>(message.body);
}

bool is_upstream(const Message& message) {
  return std::holds_alternative<Acknowledgement>(message.body) ||
         std::holds_alternative<ReadIndexRequest>(message.body);
}

EncodedMessage encode_message(const Message& message) {
  EncodedMessage encoded{encode(kProtocolVersion)};
  encode_to(encoded, message);
  return encoded;
}

Message decode_message(std::string_view bytes, Attachments attachments) {
  Decoder decoder(bytes, attachments);
  if (const auto version = decoder.read<uint32_t>(); version != kProtocolVersion) {
    throw DecodeError(
        fmt::format("consensus message has version {}, expected {}", version, kProtocolVersion));
  }
  auto message = decoder.read<Message>();
  check_message(decoder.is_at_end(), "trailing bytes");
  validate_message(message);
  return message;
}

}  // namespace quorate::consensus
