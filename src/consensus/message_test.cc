#include "consensus/message.h"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"
#include "consensus/test_support.h"

namespace quorate::consensus {
namespace {

std::string encode_body(MessageBody body) {
  return encode_message({ClusterId{7}, Incarnation{1}, Term{3}, std::move(body)}).bytes;
}

void expect_refusal(const std::string& bytes, const std::string& reason) {
  EXPECT_THAT([&] { decode_message(bytes); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr(reason)));
}

std::string encode_append(std::vector<Batch> batches) {
  return encode_body(Append{.previous_term = {2}, .batches = std::move(batches)});
}

TEST(MessageTest, RefusesInconsistentBatches) {
  expect_refusal(encode_append({make_commands(0, 0, 2)}), "indexes are out of order");
  expect_refusal(encode_append({make_commands(5, 4, 2)}), "indexes are out of order");
  expect_refusal(encode_append({make_commands(1, 2, 2), make_commands(4, 4, 2)}), "gap");
  expect_refusal(encode_append({make_term_start(1, 4)}), "terms are out of order");
  expect_refusal(encode_append({make_commands(1, 1, 3)}), "does not start with a membership batch");
  Batch batch = make_term_start(1, 3);
  batch.payload = encode_membership_record({});
  expect_refusal(encode_append({batch}), "needs a voter");
}

TEST(MessageTest, RefusesInconsistentShapesAndRefusals) {
  expect_refusal(encode_body(ProbeReply{1, {make_position(5, 1), {}, make_position(4, 1)}}), "log end");
  expect_refusal(encode_body(ProbeReply{1, {make_position(5, 1), {make_position(5, 2)}}}), "term starts");
  expect_refusal(encode_body(Resignation{.dropped = Refusal{}}), "outside its batch");
  expect_refusal(encode_body(RecoveryReply{}), "membership count");
}

TEST(MessageTest, RefusesAnotherVersion) {
  expect_refusal("\x01" + encode_body(Probe{}).substr(1), "version 1");
}

TEST(MessageTest, LargePayloadIsAnAttachmentThatIsNeverCopied) {
  std::vector<Batch> batches{make_commands(1, 1, 2), make_commands(2, 2, 2), make_commands(3, 3, 2)};
  batches[0].payload = make_shared_bytes(std::string(kMinAttachmentBytes, 'a'));
  batches[1].payload = make_shared_bytes(std::string(kMinAttachmentBytes - 1, 'b'));
  batches[2].payload = make_shared_bytes(std::string(kMinAttachmentBytes + 1, 'c'));
  const EncodedMessage encoded = encode_message(
      {ClusterId{7}, Incarnation{1}, Term{3}, Append{.previous_term = {2}, .batches = batches}});
  const Append append = std::get<Append>(decode_message(encoded.bytes, encoded.attachments).body);
  EXPECT_EQ(append.batches.at(0).payload.get(), batches[0].payload.get());
  EXPECT_TRUE(*append.batches.at(1).payload == *batches[1].payload);
  EXPECT_EQ(append.batches.at(2).payload.get(), batches[2].payload.get());

  const SharedBytes first = batches[0].payload;
  const SharedBytes last = batches[2].payload;
  for (const auto& attachments :
       std::vector<std::vector<SharedBytes>>{{}, {first}, {last, first}, {first, last, last}}) {
    EXPECT_THROW(decode_message(encoded.bytes, attachments), DecodeError);
  }
}

TEST(MessageTest, MutatedBytesDecodeOrThrowDecodeError) {
  const std::vector<std::string> samples{
      encode_append({make_commands(4, 6, 2), make_term_start(7, 3)}),
      encode_body(SharedVotes{1, {{make_test_id("a1"), Index{4}}}}),
      encode_body(RecoveryReply{.memberships = {make_membership(make_six_nodes())}}),
      encode_body(FetchRequest{1, {make_position(5, 1), {make_position(7, 2)}, make_position(9, 2)}}),
      encode_body(Acknowledgement{.refusal = Refusal{make_position(5, 1), Index{4}}})};
  std::mt19937 random(1);
  size_t refusal_count = 0;
  for (const std::string& sample : samples) {
    ASSERT_EQ(encode_message(decode_message(sample)).bytes, sample);
    for (int round = 0; round < 5000; ++round) {
      std::string bytes = sample;
      bytes[random() % bytes.size()] = static_cast<char>(random());
      if (round % 4 == 0) bytes.resize(random() % bytes.size());
      try {
        const std::string canonical = encode_message(decode_message(bytes)).bytes;
        ASSERT_EQ(encode_message(decode_message(canonical)).bytes, canonical);
      } catch (const DecodeError&) {
        ++refusal_count;
      }
    }
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace quorate::consensus
