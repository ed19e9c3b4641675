// The fixed limits that users can meet. docs/limits.md describes each. memory_shares.h has those that follow
// from memory_limit.
#pragma once

#include "base/types.h"

namespace quorate::limits {

// Commands.
constexpr size_t kMaxCommandBytes = 64 * kMiB;  // Statements, parameters and COPY data together.
constexpr size_t kMaxResultBytes = 64 * kMiB;
constexpr size_t kMaxRequestIdBytes = 128;
constexpr size_t kMaxValueBytes = 64 * kMiB;           // One string, blob or row.
constexpr size_t kMaxRecordWriteBytes = 128 * kMiB;    // Jobs and recorded results that one command writes.
constexpr size_t kMaxWorkingMemoryBytes = 512 * kMiB;  // What SQLite allocates for one command or read.
constexpr size_t kMaxCommandInputBytes = 97 * kMiB;    // Job and request records that one command reads.
// The results that one command records. Its retry must be able to read them all. A result of kMaxResultBytes
// fits, although an integer counts 8 bytes there and takes up to 11 here.
constexpr size_t kMaxRequestRecordBytes = kMaxCommandInputBytes - kMiB;
constexpr std::chrono::seconds kMaxDefaultExecutionTime{30};  // Applies without a statement_timeout.
constexpr int64_t kJobBacklogLimitCount = 100000;             // Past it, commands that queue jobs are slowed.
// A job's arguments, and separately its error. A stored job must stay below kMaxCommandInputBytes, or no
// command could run or delete it.
constexpr size_t kMaxJobBytes = 16 * kMiB;
// A unique job waits this long, so that a burst of equal jobs runs once.
constexpr std::chrono::microseconds kUniqueJobDelay = std::chrono::seconds(1);

// Waiting at the client's node.
constexpr std::chrono::seconds kMaxMasterWait{5};      // For a master, a read index or a commit index.
constexpr size_t kOutstandingWriteCountFloor = 65536;  // Of each priority. A large node allows more.
constexpr size_t kMaxOpenTransactionCount = 2048;      // Reads and interactive blocks.

// Client connections.
constexpr size_t kMaxConnectionCount = 20'000;
constexpr size_t kMaxLoginMessageBytes = 10'000;
constexpr std::chrono::seconds kLoginTimeout{30};
constexpr std::chrono::seconds kUnreadReplyTimeout{60};  // Disconnects a client that reads nothing.
constexpr std::chrono::seconds kDefaultIdleInTransactionTimeout{60};
// Each connection. Past one of these four the node stops reading from the socket.
constexpr size_t kMaxPipelineDepth = 16'384;
constexpr size_t kMaxPipelinedReadCount = 256;
constexpr size_t kMaxPipelineBytes = 32 * kMiB;
constexpr size_t kMaxUnsentReplyBytes = 1 * kMiB;
// Past one of these the client gets 54000.
constexpr size_t kMaxTransactionStatementCount = 250'000;
constexpr size_t kMaxSavepointDepth = 1000;
constexpr size_t kMaxPreparedStatementCount = 10'000;
constexpr size_t kMaxPortalCount = 1000;
constexpr size_t kMaxSettingsBytes = 16 * kKiB;

// SQL text and values.
constexpr size_t kMaxStatementTokens = 2'000'000;
constexpr size_t kMaxTranslationBytes = 4 * kMaxCommandBytes;  // Of the text that translation inserts.
constexpr size_t kMaxIdentifierBytes = 255;
constexpr size_t kMaxSyntaxNesting = 100;     // Parentheses, subqueries, function calls and prefix operators.
constexpr size_t kMaxExpressionDepth = 1000;  // Of the expression tree, through the views that it reads.
constexpr size_t kMaxExpandedNodes = 1'000'000;  // With each view and common table copied to its uses.
constexpr size_t kMaxWindowCount = 200;
constexpr size_t kMaxColumnCount = 2000;  // Of a table or a query.
constexpr size_t kMaxParameterCount = 65'535;
constexpr size_t kMaxProcedureParameterCount = 100;
constexpr size_t kMaxArrayElements = 1'000'000;
constexpr size_t kMaxJsonDepth = 1000;
constexpr size_t kMaxPatternBytes = 256 * kKiB;          // The text of a regular expression.
constexpr size_t kMaxRegularExpressionBytes = 8 * kMiB;  // Its compiled form.
constexpr uint64_t kMaxLikeSteps = 500'000'000;          // Comparisons of bytes to match one value.
constexpr int kMaxNumericDigits = 15;                    // Of a stored NUMERIC that is not a 64-bit integer.
constexpr int kMaxComputedDigits = 2000;                 // Of any other NUMERIC, on each side of the point.

// Storage.
// How long a copy of the state may delay a checkpoint before it is cancelled.
constexpr Duration kMaxCheckpointWait = std::chrono::seconds(10);

// Replication.
constexpr size_t kMaxPeerMessageBytes = 4 * kMaxCommandBytes;
constexpr size_t kMaxMemberCount = 256;                                  // Voters and non-voters.
constexpr size_t kMaxPeerQueueBytes = kMaxPeerMessageBytes + 64 * kMiB;  // Unsent, on one connection.
constexpr size_t kMaxUnauthenticatedPeerConnectionCount = 128;           // One more closes the oldest.

// Cluster file.
constexpr size_t kMaxConfigFileBytes = 256 * kKiB;  // Also bounds the secret and password files.
constexpr size_t kMaxConfigLineBytes = 4 * kKiB;
constexpr size_t kMaxConfigNameBytes = 63;  // Names of the cluster, its sites and its nodes.
constexpr size_t kMinSecretBytes = 32;
constexpr size_t kMinMemoryLimitBytes = 256 * kMiB;
constexpr size_t kDefaultMemoryLimitBytes = 4 * kGiB;

// HTTP endpoints.
constexpr size_t kMaxHttpConnections = 256;  // One more closes the oldest.
constexpr size_t kMaxHttpHeaderBytes = 8 * kKiB;
constexpr std::chrono::seconds kHttpRequestTimeout{10};

}  // namespace quorate::limits
