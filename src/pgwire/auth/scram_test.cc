#include "pgwire/auth/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <set>

#include "base/error.h"
#include "pgwire/auth/credentials.h"

namespace quorate::pgwire {
namespace {

// The example of RFC 7677, section 3.
constexpr std::string_view kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view kClientFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,"
    "p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramExchange make_exchange(std::string_view password, std::string channel_binding = "") {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  return {*parse_verifier(format_verifier(derive_verifier(password, salt))), std::move(channel_binding),
          "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0"};
}

TEST(ScramTest, MatchesTheRfcExample) {
  ScramExchange exchange = make_exchange("pencil");
  EXPECT_EQ(exchange.handle_first_message("SCRAM-SHA-256", kClientFirst),
            "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(exchange.handle_final_message(kClientFinal), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramTest, RefusesAWrongPassword) {
  ScramExchange exchange = make_exchange("pen");
  exchange.handle_first_message("SCRAM-SHA-256", kClientFirst);
  EXPECT_FALSE(exchange.handle_final_message(kClientFinal));
}

TEST(ScramTest, RefusesEveryChangeToTheFinalMessage) {
  ScramExchange started = make_exchange("pencil");
  started.handle_first_message("SCRAM-SHA-256", kClientFirst);
  // The last two characters hold padding bits.
  for (size_t offset = 0; offset + 2 < kClientFinal.size(); ++offset) {
    std::string message(kClientFinal);
    message[offset] ^= 1;
    try {
      EXPECT_FALSE(ScramExchange(started).handle_final_message(message)) << message;
    } catch (const SqlException& exception) {
      EXPECT_EQ(exception.get_error().sqlstate, "08P01");
    }
  }
}

TEST(ScramTest, DetectsARemovedBindingMechanism) {
  EXPECT_NO_THROW(make_exchange("pencil").handle_first_message("SCRAM-SHA-256", "y,,n=,r=a"));
  EXPECT_THROW(make_exchange("pencil", "hash").handle_first_message("SCRAM-SHA-256", "y,,n=,r=a"),
               SqlException);
}

TEST(ScramTest, NormalizesPasswords) {
  EXPECT_EQ(derive_verifier("I\u00adX", "salt").stored_key, derive_verifier("\u2168", "salt").stored_key);
}

TEST(CredentialsTest, FirstAdminPasswordAppliesOnlyWhileNoneIsStored) {
  const Credentials credentials(ClusterConfig{.secret = "secret", .admin_password = "first"});
  const auto get_text = [&](const std::string& name, const std::optional<sql::User>& user) {
    return format_verifier(credentials.get_verifier(name, user));
  };
  const std::string second = credentials.hash_password("admin", "second");
  EXPECT_EQ(get_text("admin", sql::User{}), credentials.hash_password("admin", "first"));
  EXPECT_EQ(get_text("admin", sql::User{second}), second);
  EXPECT_NE(get_text("admin", std::nullopt), credentials.hash_password("admin", "first"));
  EXPECT_NE(get_text("ann", sql::User{}), credentials.hash_password("ann", "first"));
  EXPECT_EQ(credentials.hash_password("ann", second), second);
}

TEST(CredentialsTest, StoredVerifierOfTheSamePasswordOutlastsARotationOfTheSecret) {
  const sql::User user{Credentials(ClusterConfig{.secret = "old"}).hash_password("ann", "first")};
  const Credentials credentials(ClusterConfig{.secret = "new"});
  EXPECT_EQ(credentials.hash_password("ann", "first", user), user.scram_verifier);
  EXPECT_EQ(credentials.hash_password("ann", "second", user), credentials.hash_password("ann", "second"));
}

TEST(CredentialsTest, SaltIsStableAndChangesWithTheSecretTheUserAndThePassword) {
  std::set<std::string> salts;
  for (const char* secret : {"first secret", "second secret"}) {
    for (const char* name : {"ann", "bob"}) {
      // The empty password stands for a user that does not exist.
      for (const std::string password : {"", "first", "second"}) {
        const auto get_salt = [&] {
          const Credentials credentials(ClusterConfig{.secret = secret});
          std::optional<sql::User> user;
          if (!password.empty()) user = {credentials.hash_password(name, password)};
          return credentials.get_verifier(name, user).salt;
        };
        const std::string salt = get_salt();
        EXPECT_EQ(salt.size(), 16);
        EXPECT_EQ(salt, get_salt());
        EXPECT_TRUE(salts.insert(salt).second);
      }
    }
  }
}

}  // namespace
}  // namespace quorate::pgwire
