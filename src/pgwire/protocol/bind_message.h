#pragma once

#include "pgwire/protocol/message_reader.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// Reads the rest of a Bind message, after its two names. Throws SqlException.
std::shared_ptr<Portal> read_portal(MessageReader& reader, std::shared_ptr<const PreparedStatement> statement,
                                    std::shared_ptr<SentColumns> sent_columns);

// Whether read_portal needs more than the declared types of `statement`. Throws SqlException.
bool needs_description(MessageReader reader, const PreparedStatement& statement);

}  // namespace quorate::pgwire
